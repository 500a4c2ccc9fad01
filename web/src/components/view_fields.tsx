// Form controls that edit one field of the view.

import { useId, useState } from "react";
import { flushSync } from "react-dom";
import { normalizeTime } from "../time";
import { type View, changeView, useView } from "../view";

interface FieldProps {
  label: string;
  name: keyof View;
  /** Applied together with the new value. */
  otherChanges?: Partial<View>;
}

export type Options = [value: string, label: string][];

export function Select({
  label,
  value,
  options,
  onSelect,
}: {
  label: string;
  value: string;
  options: Options;
  onSelect: (value: string) => void;
}) {
  // A URL may hold a value that is not among the options.
  const isListed = options.some((option) => option[0] === value);
  return (
    <label className="field">
      <span>{label}</span>
      <select value={value} onChange={(event) => onSelect(event.target.value)}>
        {!isListed && <option>{value}</option>}
        {options.map(([optionValue, text]) => (
          <option key={optionValue} value={optionValue}>
            {text}
          </option>
        ))}
      </select>
    </label>
  );
}

export function SelectField({
  label,
  name,
  otherChanges,
  options,
}: FieldProps & { options: Options }) {
  const view = useView();
  return (
    <Select
      label={label}
      value={view[name]}
      options={options}
      onSelect={(value) => changeView({ ...otherChanges, [name]: value })}
    />
  );
}

/**
 * Applies `changes` for a field that has lost the focus. If a control is being clicked, that happens
 * just before the click, because a new view would remove the control.
 */
function applyBeforeClick(changes: Partial<View>): void {
  const control = document.querySelector("a:active, button:active");
  if (!control) {
    changeView(changes);
    return;
  }
  const controller = new AbortController();
  const applyChanges = () => {
    controller.abort();
    if (control instanceof HTMLAnchorElement) changeView(changes, control);
    changeView(changes);
  };
  for (const type of ["mouseup", "dragend"])
    addEventListener(type, applyChanges, { signal: controller.signal });
}

interface TextFieldProps extends FieldProps {
  /** As otherChanges, for changes that depend on the new value. */
  getOtherChanges?: (text: string) => Partial<View>;
  placeholder: string;
  size?: number;
  normalizeText?: (text: string) => string;
  /** Returns what to type instead of the normalized `text`, or nothing if it is valid. */
  findError?: (text: string) => string | undefined;
}

/** Applies a valid value on Enter and when it loses the focus. Escape discards it. */
export function TextField({
  label,
  name,
  otherChanges,
  getOtherChanges,
  placeholder,
  size = 16,
  normalizeText = (text) => text.replace(/\s*,\s*/g, ",").replace(/(?<=[^,]),$/, ""),
  findError,
}: TextFieldProps) {
  const value = useView()[name];
  const errorId = useId();
  const [draft, setDraft] = useState<{ text: string; error?: string }>();
  const applyDraft = (applyChanges: (changes: Partial<View>) => void) => {
    if (!draft) return;
    const text = normalizeText(draft.text.trim());
    const error = text ? findError?.(text) : undefined;
    if (!error && draft.text !== value)
      applyChanges({ ...otherChanges, ...getOtherChanges?.(text), [name]: text });
    setDraft(error ? { ...draft, error } : undefined);
  };
  return (
    <>
      <label className="field">
        <span>{label}</span>
        <input
          value={draft?.text ?? value}
          placeholder={placeholder}
          size={size}
          autoComplete="off"
          spellCheck={false}
          aria-invalid={draft?.error !== undefined}
          aria-errormessage={errorId}
          onChange={(event) => setDraft({ text: event.target.value })}
          onBlur={() => applyDraft(applyBeforeClick)}
          onKeyDown={(event) => {
            if (event.key === "Enter") applyDraft(changeView);
            // An enclosing menu moves the focus during the same event.
            if (event.key === "Escape") flushSync(() => setDraft(undefined));
          }}
        />
      </label>
      {draft?.error && (
        <small id={errorId} className="field-error" role="alert">
          {draft.error}
        </small>
      )}
    </>
  );
}

export function TimeField(props: FieldProps & { placeholder?: string }) {
  return (
    <TextField
      placeholder="-1h or 2027-01-08 12:00"
      size={26}
      normalizeText={normalizeTime}
      {...props}
    />
  );
}
