import { useSyncExternalStore } from "react";

/** A value outside React, whose changes render the components that use it. */
export interface Store<T> {
  getValue: () => T;
  setValue: (value: T) => void;
  useValue: () => T;
}

export function createStore<T>(initialValue: T, saveValue?: (value: T) => void): Store<T> {
  const listeners = new Set<() => void>();
  let currentValue = initialValue;
  const getValue = () => currentValue;
  const addListener = (listener: () => void) => {
    listeners.add(listener);
    return () => listeners.delete(listener);
  };
  return {
    getValue,
    setValue: (value) => {
      currentValue = value;
      saveValue?.(value);
      listeners.forEach((listener) => listener());
    },
    useValue: () => useSyncExternalStore(addListener, getValue),
  };
}

/** The value lasts as long as the browser tab. */
export function createSessionStore(key: string, defaultValue: string): Store<string> {
  return createStore(sessionStorage.getItem(key) ?? defaultValue, (value) =>
    sessionStorage.setItem(key, value),
  );
}
