// Whether the search field takes pseudonyms, which it puts in the URL, or real addresses.

import { createStore } from "./store";

const STORAGE_KEY = "address_kind";

/** Empty until the user selects a kind. Only the kind that keeps the text private outlasts the page. */
export const addressKindStore = createStore(
  sessionStorage.getItem(STORAGE_KEY) === "real" ? "real" : "",
  (kind) => sessionStorage.setItem(STORAGE_KEY, kind),
);
