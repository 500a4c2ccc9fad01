import { useEffect, useState } from "react";
import type { ClusterStatus } from "./answers";
import { tokenStore } from "./api";
import { AddressSearch } from "./components/address_search";
import { Badge } from "./components/layout";
import { TokenForm } from "./components/token_form";
import { FeedContext } from "./feeds";
import { DrillDownPage } from "./pages/drill_down_page";
import { HealthPage } from "./pages/health_page";
import { LabelPage } from "./pages/label_page";
import { ReportPage } from "./pages/report_page";
import { TrafficPage } from "./pages/traffic_page";
import { getLiveIntervalMs, getStatusIntervalMs } from "./poll_policies";
import { type Resource, failureCountStore, isUnresponsiveStore, useResource } from "./resource";
import { makeViewUrl, useView } from "./view";

function getHealthLabel(
  { answer, error, isLate, isOutdated }: Resource<ClusterStatus>,
  hasFailures: boolean,
): string {
  if (!answer || error || isLate || isOutdated) return "unknown";
  if (!answer.healthy) return "degraded";
  if (hasFailures) return "unknown";
  return answer.warnings.length > 0 ? "warning" : "healthy";
}

function Page({ status }: { status: Resource<ClusterStatus> }) {
  const view = useView();
  if (view.page === "health") return <HealthPage status={status} />;
  return (
    <FeedContext.Provider value={status.answer?.feeds ?? []}>
      {view.page === "report" ? (
        <ReportPage />
      ) : view.page === "labels" ? (
        <LabelPage />
      ) : view.address ? (
        <DrillDownPage key={view.address} />
      ) : (
        <TrafficPage />
      )}
    </FeedContext.Provider>
  );
}

function Session({ hasToken }: { hasToken: boolean }) {
  const view = useView();
  const isHealthPage = view.page === "health";
  const isReportPage = view.page === "report";
  const isLabelPage = view.page === "labels";
  const hasFailures = failureCountStore.useValue() > 0;
  const status = useResource<ClusterStatus>(
    "status",
    {},
    isHealthPage || hasFailures ? getLiveIntervalMs : getStatusIntervalMs,
  );
  const probe = useResource("../healthz", {}, getLiveIntervalMs);
  const isUnresponsive = probe.error?.status === 0 || probe.isLate === true;
  useEffect(() => isUnresponsiveStore.setValue(isUnresponsive), [isUnresponsive]);
  const [isSigningIn, setIsSigningIn] = useState(false);
  const isDenied = status.error?.status === 401 || status.error?.status === 403;
  return (
    <>
      <header className="page-header">
        <h1>
          <img src="icon.svg" alt="" /> trafmat
        </h1>
        <nav onClick={() => setIsSigningIn(false)}>
          <a
            href={makeViewUrl(view, { page: "", address: "", clicked: "" })}
            aria-current={!isHealthPage && !isReportPage && !isLabelPage && "page"}
          >
            Traffic
          </a>
          <a href={makeViewUrl(view, { page: "report" })} aria-current={isReportPage && "page"}>
            Report
          </a>
          <a href={makeViewUrl(view, { page: "labels" })} aria-current={isLabelPage && "page"}>
            Labels
          </a>
          <a href={makeViewUrl(view, { page: "health" })} aria-current={isHealthPage && "page"}>
            Health <Badge state={getHealthLabel(status, hasFailures)} />
          </a>
        </nav>
        {!isDenied && <AddressSearch />}
        {hasToken && <button onClick={() => tokenStore.setValue("")}>Sign out</button>}
        {!hasToken && !isDenied && (
          <button onClick={() => setIsSigningIn(!isSigningIn)}>
            {isSigningIn ? "Cancel" : "Sign in"}
          </button>
        )}
      </header>
      <main>
        {isDenied || isSigningIn ? (
          <TokenForm error={hasToken ? status.error : undefined} />
        ) : (
          <Page status={status} />
        )}
      </main>
    </>
  );
}

export function App() {
  const token = tokenStore.useValue();
  // The key discards every answer that another credential obtained.
  return <Session key={token} hasToken={token !== ""} />;
}
