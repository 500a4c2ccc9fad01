// Form controls that edit one field of the view.

import { useState } from "react";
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

/** Applies its value on Enter and when it loses the focus. Escape discards it. */
export function TextField({
  label,
  name,
  otherChanges,
  placeholder,
  size = 16,
  normalizeText = (text) => text.replace(/\s*,\s*/g, ","),
}: FieldProps & { placeholder: string; size?: number; normalizeText?: (text: string) => string }) {
  const value = useView()[name];
  const [draft, setDraft] = useState<string>();
  const applyDraft = () => {
    if (draft !== undefined && draft !== value)
      changeView({ ...otherChanges, [name]: normalizeText(draft.trim()) });
    setDraft(undefined);
  };
  return (
    <label className="field">
      <span>{label}</span>
      <input
        value={draft ?? value}
        placeholder={placeholder}
        size={size}
        autoComplete="off"
        spellCheck={false}
        onChange={(event) => setDraft(event.target.value)}
        onBlur={applyDraft}
        onKeyDown={(event) => {
          if (event.key === "Enter") applyDraft();
          // An enclosing menu moves the focus during the same event.
          if (event.key === "Escape") flushSync(() => setDraft(undefined));
        }}
      />
    </label>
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
