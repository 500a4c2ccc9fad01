// Whether the search field takes pseudonyms, which it puts in the URL, or real addresses.

import { tokenStore } from "./api";
import { createStore } from "./store";

const STORAGE_KEY = "address_kind";
const USAGE_COOKIE = "trafmat_real_addresses=1";

/** Empty until the user selects a kind in this page. */
const kindStore = createStore(sessionStorage.getItem(STORAGE_KEY) === "real" ? "real" : "");

export function selectAddressKind(kind: string): void {
  sessionStorage.setItem(STORAGE_KEY, kind);
  // Unlike session storage, a cookie is shared by the ports of one host.
  if (kind === "real") document.cookie = `${USAGE_COOKIE}; SameSite=Strict`;
  kindStore.setValue(kind);
}

/**
 * Returns "" if the user must select a kind. No storage reaches another host's console, but that
 * one requires a sign-in, so "pseudonym" is assumed only without a token and without the cookie.
 */
export function useAddressKind(): string {
  const mayEnterRealAddress =
    tokenStore.useValue() !== "" || document.cookie.includes(USAGE_COOKIE);
  return kindStore.useValue() || (mayEnterRealAddress ? "" : "pseudonym");
}
