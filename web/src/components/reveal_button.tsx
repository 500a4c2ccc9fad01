import { useState } from "react";
import type { Mappings } from "../answers";
import { type ApiResult, postJson } from "../api";
import { Badge } from "./layout";
import { ErrorNotice } from "./resource_view";

/** Holds the real address only in its state, until it is unmounted. */
export function RevealButton({ pseudonym }: { pseudonym: string }) {
  const [result, setResult] = useState<ApiResult<Mappings>>();
  if (result && "answer" in result) {
    return <Badge state="revealed">Real address: {result.answer.mappings[0].address}</Badge>;
  }
  const revealAddress = () =>
    void postJson<Mappings>("reveal", { pseudonyms: [pseudonym] }).then(setResult);
  return (
    <>
      <button onClick={revealAddress}>Reveal (audited)</button>
      {result && <ErrorNotice error={result.error} />}
    </>
  );
}
