// The syntax of prefixes, and CIDR arithmetic for the heat map.

/** The axes of the heat map split a prefix by this many bits. */
const SPLIT_BITS = 4;
const OCTET_PATTERN = "(25[0-5]|(2[0-4]|1[0-9]|[1-9]?)[0-9])";

export const PREFIX_PATTERN = `(${OCTET_PATTERN}[.]){3}${OCTET_PATTERN}(/(3[0-2]|[12]?[0-9]))?`;

/** Returns what to type instead of `list`, or nothing if its syntax is valid. */
export function findPrefixListError(list: string): string | undefined {
  if (!new RegExp(`^${PREFIX_PATTERN}(,${PREFIX_PATTERN})*$`).test(list))
    return "Type IPv4 addresses or prefixes with commas, such as 1.2.3.4,10.0.0.0/8";
}

function parsePrefix(text: string): { address: number; length: number } {
  const [quad = "", length = "32"] = text.split("/");
  return {
    address: quad.split(".").reduce((sum, octet) => sum * 256 + Number(octet), 0),
    length: Number(length),
  };
}

function formatPrefix(address: number, length: number): string {
  const firstAddress = address - (address % 2 ** (32 - length));
  const quad = [24, 16, 8, 0].map((shift) => (firstAddress >>> shift) & 255).join(".");
  return length === 32 ? quad : `${quad}/${length}`;
}

export function canSplitPrefix(prefix: string): boolean {
  return parsePrefix(prefix).length + SPLIT_BITS <= 32;
}

export function getSubprefix(prefix: string, index: number): string {
  const { address, length } = parsePrefix(prefix);
  return formatPrefix(address + index * 2 ** (32 - length - SPLIT_BITS), length + SPLIT_BITS);
}

export function getParentPrefix(prefix: string): string {
  const { address, length } = parsePrefix(prefix);
  return formatPrefix(address, length > SPLIT_BITS ? length - SPLIT_BITS : 0);
}
