import { useEffect, useState } from "react";
import { type ApiError, type ApiResult, type Parameters, callApi, encodeParameters } from "./api";
import { createStore } from "./store";

const RETRY_INTERVAL_MS = 2000;
const LATE_RESPONSE_MS = 5000;
/** Repeating a request cannot change these HTTP statuses. */
const FINAL_STATUSES = [400, 401, 403, 410, 413];

/** The number of resources whose last request got no response or a server error. */
export const failureCountStore = createStore(0);

/** Whether the node that served the page has stopped responding. No polled answer is then current. */
export const isUnresponsiveStore = createStore(false);

export interface ResourceState<T> {
  /** The last answer to the current request. It is stale if `error`, `isLate` or `isOutdated` is set. */
  answer?: T;
  answerTimeMs?: number;
  error?: ApiError;
  isLate?: boolean;
  isOutdated?: boolean;
}

export interface Resource<T> extends ResourceState<T> {
  reload: () => void;
}

export function isRetried(error: ApiError): boolean {
  return !FINAL_STATUSES.includes(error.status);
}

/** Returns the interval between the arrival of `answer` and the next request. */
export type PollPolicy<T> = (answer: T) => number;

/**
 * Gets an endpoint, and polls it while the tab is visible unless `getIntervalMs` is null. Null
 * `parameters` send no request. A change of `subject`, which defaults to the parameters, discards
 * the previous answer. `getIntervalMs` and `loadAnswer` must have stable identities.
 */
export function useResource<T>(
  path: string,
  parameters: Parameters | null,
  getIntervalMs: PollPolicy<T> | null,
  subject?: string,
  loadAnswer: (target: string, options: RequestInit) => Promise<ApiResult<T>> = callApi,
): Resource<T> {
  const target = parameters && `${path}?${encodeParameters(parameters)}`;
  const key = target && (subject ?? target);
  const [state, setState] = useState<ResourceState<T> & { key?: string }>({});
  const [reloadCount, setReloadCount] = useState(0);

  useEffect(() => {
    if (target === null || key === null) return;
    const controller = new AbortController();
    let timer: number | undefined;
    const updateState = (changes: ResourceState<T>) =>
      setState((previous) => ({ ...(previous.key === key && previous), ...changes, key }));
    const scheduleRequest = (delayMs: number) => {
      timer = setTimeout(
        () => (document.hidden ? scheduleRequest(250) : void sendRequest()),
        delayMs,
      );
    };
    const sendRequest = async () => {
      timer = setTimeout(() => updateState({ isLate: true }), LATE_RESPONSE_MS);
      const result = await loadAnswer(target, { signal: controller.signal });
      clearTimeout(timer);
      if (controller.signal.aborted) return;
      if ("answer" in result) {
        setState({ key, answer: result.answer, answerTimeMs: Date.now() });
        if (getIntervalMs) scheduleRequest(getIntervalMs(result.answer));
      } else {
        updateState({ error: result.error, isLate: false });
        if (isRetried(result.error)) scheduleRequest(RETRY_INTERVAL_MS);
      }
    };
    void sendRequest();
    return () => {
      controller.abort();
      clearTimeout(timer);
    };
  }, [target, key, getIntervalMs, loadAnswer, reloadCount]);

  const current = state.key === key ? state : {};
  const isFailing = current.error && (current.error.status === 0 || current.error.status >= 500);
  useEffect(() => {
    if (!isFailing) return;
    const addFailures = (count: number) =>
      failureCountStore.setValue(failureCountStore.getValue() + count);
    addFailures(1);
    return () => addFailures(-1);
  }, [isFailing]);

  const isOutdated = isUnresponsiveStore.useValue() && getIntervalMs !== null;
  return { ...current, isOutdated, reload: () => setReloadCount(reloadCount + 1) };
}
