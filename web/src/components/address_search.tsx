import { type FormEvent, useState } from "react";
import type { Mappings } from "../answers";
import { type ApiError, postJson } from "../api";
import { changeView } from "../view";
import { ErrorNotice } from "./resource_view";

/** Opens a drill-down. A real address is sent only in a request body, never in the URL. */
export function AddressSearch() {
  const [kind, setKind] = useState("pseudonym");
  const [text, setText] = useState("");
  const [error, setError] = useState<ApiError>();

  const changeText = (value: string) => {
    setText(value.trim());
    setError(undefined);
  };
  const openDrillDown = (pseudonym: string) => {
    changeView({ page: "", address: pseudonym });
    changeText("");
  };
  const submitSearch = async (event: FormEvent) => {
    event.preventDefault();
    if (kind === "pseudonym") {
      openDrillDown(text);
      return;
    }
    const result = await postJson<Mappings>("anonymize", { addresses: [text] });
    if ("error" in result) setError(result.error);
    else openDrillDown(result.answer.mappings[0].pseudonym);
  };
  return (
    <form role="search" onSubmit={(event) => void submitSearch(event)}>
      <select
        aria-label="Kind of address"
        value={kind}
        onChange={(event) => setKind(event.target.value)}
      >
        <option value="pseudonym">Pseudonym</option>
        <option value="real">Real address</option>
      </select>
      <input
        type="search"
        aria-label="Address or prefix"
        placeholder="Address or prefix"
        autoComplete="off"
        spellCheck={false}
        required
        value={text}
        onChange={(event) => changeText(event.target.value)}
      />
      <button>Drill down</button>
      {error && <ErrorNotice error={error} />}
    </form>
  );
}
