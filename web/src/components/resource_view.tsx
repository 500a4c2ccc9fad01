import type { ReactNode } from "react";
import type { ApiError } from "../api";
import { formatTime } from "../format";
import type { ResourceState } from "../resource";

const ERROR_TITLES: Record<string, string> = {
  not_sealed: "Not sealed yet. Select a lower level or the open windows.",
  expired: "These windows have expired.",
  overloaded: "The cluster is overloaded. Retrying.",
  unavailable: "The cluster cannot answer completely. Retrying.",
  unreachable: "This node does not respond. Retrying; any other node also serves the console.",
  unauthenticated: "Sign in with a valid token.",
};

export function ErrorNotice({ error }: { error: ApiError }) {
  return (
    <p className="notice" role="alert">
      <strong>{ERROR_TITLES[error.error] ?? "The request was refused."}</strong>
      <code>
        {error.status || ""} {error.error}: {error.message}
      </code>
    </p>
  );
}

/** Renders the answer of `resource`, and marks it if it is no longer current. */
export function ResourceView<T>({
  resource,
  children,
}: {
  resource: ResourceState<T>;
  children: (answer: T) => ReactNode;
}) {
  const { answer, answerTimeMs, error, isLate } = resource;
  const isStale = answer !== undefined && (error !== undefined || isLate);
  return (
    <>
      {error && <ErrorNotice error={error} />}
      {!error && answer === undefined && (
        <p className="placeholder" aria-busy>
          Loading…
        </p>
      )}
      {isStale && (
        <p className="notice" role="status">
          Not current: this answer arrived at {formatTime(answerTimeMs)} UTC.
        </p>
      )}
      {answer !== undefined && (
        <div className={isStale ? "stack stale" : "stack"}>{children(answer)}</div>
      )}
    </>
  );
}
