import { createSessionStore } from "./store";

export const tokenStore = createSessionStore("token", "");

export type Parameters = Record<string, string>;

/** The body of a refusal and its HTTP status, which is 0 if no API response arrived. */
export interface ApiError {
  status: number;
  error: string;
  message: string;
}

export type ApiResult<T> = { answer: T } | { error: ApiError };

/** Omits empty values, and leaves the delimiters of lists, prefixes and times unescaped. */
export function encodeParameters(parameters: Parameters): string {
  return Object.entries(parameters)
    .filter(([, value]) => value !== "")
    .map(
      ([name, value]) =>
        `${name}=${encodeURIComponent(value).replace(/%(2C|2F|3A)/g, decodeURIComponent)}`,
    )
    .join("&");
}

/** `target` is relative to /v1/ of the node that served the page. Never rejects. */
export async function callApi<T>(target: string, options: RequestInit): Promise<ApiResult<T>> {
  const token = tokenStore.getValue();
  try {
    const response = await fetch(`v1/${target}`, {
      ...options,
      headers: token ? { Authorization: `Bearer ${token}` } : {},
    });
    const body: unknown = await response.json();
    return response.ok
      ? { answer: body as T }
      : { error: { ...(body as ApiError), status: response.status } };
  } catch {
    return {
      error: { status: 0, error: "unreachable", message: `no response from ${location.host}` },
    };
  }
}
