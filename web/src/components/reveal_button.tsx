import { useState } from "react";
import { useMapping } from "../mapping";
import { Badge } from "./layout";
import { ErrorNotice } from "./resource_view";

/** Holds the real address only in its state, until it is unmounted. */
export function RevealButton({ pseudonym }: { pseudonym: string }) {
  const [address, setAddress] = useState<string>();
  const { mapAddress, isPending, error } = useMapping("reveal");
  if (address) return <Badge state="revealed">Real address: {address}</Badge>;
  const revealAddress = async () => {
    const mapping = await mapAddress(pseudonym);
    if (mapping) setAddress(mapping.address);
  };
  return (
    <>
      <button onClick={() => void revealAddress()}>
        {isPending ? "Revealing…" : "Reveal (audited)"}
      </button>
      {error && <ErrorNotice error={error} />}
    </>
  );
}
