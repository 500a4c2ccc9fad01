// Form controls that edit one field of the view.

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

/** Applies its value on Enter and when it loses the focus. */
export function TextField({
  label,
  name,
  otherChanges,
  placeholder,
}: FieldProps & { placeholder: string }) {
  const value = useView()[name];
  const applyText = (text: string) => {
    if (text !== value)
      changeView({ ...otherChanges, [name]: text.trim().replace(/\s*,\s*/g, ",") });
  };
  return (
    <label className="field">
      <span>{label}</span>
      <input
        key={value}
        defaultValue={value}
        placeholder={placeholder}
        size={name === "at" ? 28 : 16}
        autoComplete="off"
        spellCheck={false}
        onBlur={(event) => applyText(event.target.value)}
        onKeyDown={(event) => {
          if (event.key === "Enter") applyText(event.currentTarget.value);
        }}
      />
    </label>
  );
}
