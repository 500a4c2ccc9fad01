import { type FormEvent, useState } from "react";
import { useMapping } from "../mapping";
import { PREFIX_PATTERN } from "../prefix";
import { createSessionStore } from "../store";
import { changeView, getLiveChanges, useView } from "../view";
import { ErrorNotice } from "./resource_view";

// If a sign-in or a reload reset it, the next real address would be put in the URL.
const kindStore = createSessionStore("address_kind", "pseudonym");

/** Opens a live drill-down. A real address is sent only in a request body, never in the URL. */
export function AddressSearch() {
  const view = useView();
  const kind = kindStore.useValue();
  const [text, setText] = useState("");
  const { mapAddress, error, clearError } = useMapping("anonymize");

  const changeText = (value: string) => {
    setText(value.trim());
    clearError();
  };
  const submitSearch = async (event: FormEvent) => {
    event.preventDefault();
    const address = kind === "pseudonym" ? text : (await mapAddress(text))?.pseudonym;
    if (!address) return;
    changeView({ ...getLiveChanges(view), page: "", address });
    changeText("");
  };
  return (
    <form role="search" onSubmit={(event) => void submitSearch(event)}>
      <select
        aria-label="Kind of address"
        value={kind}
        onChange={(event) => kindStore.setValue(event.target.value)}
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
        pattern={PREFIX_PATTERN}
        title="An IPv4 address or a CIDR prefix"
        value={text}
        onChange={(event) => changeText(event.target.value)}
      />
      <button>Drill down</button>
      {error && <ErrorNotice error={error} />}
    </form>
  );
}
