import { useRef, useState } from "react";
import type { Mappings } from "./answers";
import { type ApiError, callApi } from "./api";

const INPUT_FIELDS = { reveal: "pseudonyms", anonymize: "addresses" };

/** Maps one address at a time. Each request is audited, so none is repeated or retried. */
export function useMapping(operation: keyof typeof INPUT_FIELDS) {
  const isPending = useRef(false);
  const [error, setError] = useState<ApiError>();
  const mapAddress = async (text: string) => {
    if (isPending.current) return;
    isPending.current = true;
    const body = JSON.stringify({ [INPUT_FIELDS[operation]]: [text] });
    const result = await callApi<Mappings>(operation, { method: "POST", body });
    isPending.current = false;
    setError("error" in result ? result.error : undefined);
    return "answer" in result ? result.answer.mappings[0] : undefined;
  };
  return { mapAddress, error, clearError: () => setError(undefined) };
}
