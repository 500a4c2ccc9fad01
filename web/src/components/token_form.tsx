import { type FormEvent, useState } from "react";
import { type ApiError, tokenStore } from "../api";
import { Panel } from "./layout";
import { ErrorNotice } from "./resource_view";

export function TokenForm({ error }: { error?: ApiError }) {
  const [text, setText] = useState("");
  const submitToken = (event: FormEvent) => {
    event.preventDefault();
    tokenStore.setValue(text.trim());
  };
  return (
    <form className="token-form" onSubmit={submitToken}>
      <Panel title="Sign in">
        <p>
          Paste the token of a credential with the role <code>analyst</code>. Real addresses also
          need the role <code>reveal</code>. Only this browser tab keeps the token.
        </p>
        {error && <ErrorNotice error={error} />}
        <input
          type="password"
          aria-label="Token"
          placeholder="Token"
          pattern="\s*[!-~]+\s*"
          required
          autoFocus
          value={text}
          onChange={(event) => setText(event.target.value)}
        />
        <button className="primary">Continue</button>
      </Panel>
    </form>
  );
}
