import { type FormEvent, useEffect, useState } from "react";
import { addressKindStore } from "../address_kind";
import { useMapping } from "../mapping";
import { PREFIX_PATTERN } from "../prefix";
import { changeView, getLiveChanges, useView } from "../view";
import { ErrorNotice } from "./resource_view";

/** Opens a live drill-down. A real address is sent only in a request body, never in the URL. */
export function AddressSearch() {
  const view = useView();
  const kind = addressKindStore.useValue();
  const [text, setText] = useState("");
  const { mapAddress, cancelMapping, isPending, error } = useMapping("anonymize");
  // A late answer must not replace a view that the user has opened since.
  useEffect(() => cancelMapping, [view, cancelMapping]);

  const changeText = (value: string) => {
    setText(value);
    cancelMapping();
  };
  const changeKind = (value: string) => {
    addressKindStore.setValue(value);
    cancelMapping();
  };
  const submitSearch = async (event: FormEvent) => {
    event.preventDefault();
    const prefix = text.trim();
    const address = kind === "pseudonym" ? prefix : (await mapAddress(prefix))?.pseudonym;
    if (!address) return;
    changeView({ ...getLiveChanges(view), page: "", address });
    changeText("");
  };
  return (
    <form role="search" onSubmit={(event) => void submitSearch(event)}>
      <select
        aria-label="Kind of address"
        value={kind}
        required
        onChange={(event) => changeKind(event.target.value)}
      >
        {!kind && <option value="">Select a kind</option>}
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
        pattern={`\\s*${PREFIX_PATTERN}\\s*`}
        title="An IPv4 address or a CIDR prefix"
        value={text}
        onChange={(event) => changeText(event.target.value)}
      />
      <button>Drill down</button>
      {isPending && (
        <p className="notice" role="status">
          Looking up this address…
        </p>
      )}
      {error && <ErrorNotice error={error} />}
    </form>
  );
}
