// The bearer token, which lasts as long as the browser tab.

import { useSyncExternalStore } from "react";

const STORAGE_KEY = "token";
const listeners = new Set<() => void>();

export function getToken(): string {
  return sessionStorage.getItem(STORAGE_KEY) ?? "";
}

export function setToken(token: string): void {
  sessionStorage.setItem(STORAGE_KEY, token);
  listeners.forEach((listener) => listener());
}

function addListener(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

export function useToken(): string {
  return useSyncExternalStore(addListener, getToken);
}
