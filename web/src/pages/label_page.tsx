import type { Cut } from "../answers";
import { CutSelector } from "../components/cut_selector";
import { CutSummary } from "../components/cut_summary";
import { getCellColor } from "../components/heat_map_panel";
import { type Column, Panel, Statistic, Table } from "../components/layout";
import { NotSealedNotice } from "../components/not_sealed_notice";
import { ResourceView } from "../components/resource_view";
import { type Options, SelectField } from "../components/view_fields";
import { formatInteger } from "../format";
import { getHistoryIntervalMs, getScanIntervalMs } from "../poll_policies";
import { useResource } from "../resource";
import { getCutParameters, getFilterParameters, isLive, useView } from "../view";

/** A null label stands for all that the matrix does not list. */
interface LabelPair {
  source: string | null;
  destination: string | null;
  packets: number;
  bytes: number | null;
  links: number;
}

interface LabelMatrix extends Cut {
  label_version: string;
  sources: string[];
  destinations: string[];
  pairs: LabelPair[];
}

const LABELS_PER_AXIS = "20";
const LISTED_PAIR_COUNT = 20;
const METRICS: Options = [
  ["packets", "Packets"],
  ["bytes", "Bytes"],
  ["links", "Links"],
];

const renderLabel = (label: string | null) => label ?? <i>others</i>;
const getPairKey = (source: string | null, destination: string | null) =>
  JSON.stringify([source, destination]);

const PAIR_COLUMNS: Column<LabelPair>[] = [
  { title: "Source", isText: true, renderCell: (pair) => renderLabel(pair.source) },
  { title: "Destination", isText: true, renderCell: (pair) => renderLabel(pair.destination) },
  { title: "Packets", renderCell: (pair) => formatInteger(pair.packets) },
  { title: "Bytes", renderCell: (pair) => formatInteger(pair.bytes) },
  { title: "Links", renderCell: (pair) => formatInteger(pair.links) },
];

function describePair({ source, destination, packets, bytes, links }: LabelPair): string {
  const volume = bytes === null ? "" : `, ${formatInteger(bytes)} bytes`;
  return `${source ?? "others"} → ${destination ?? "others"}: ${formatInteger(packets)} packets${volume}, ${formatInteger(links)} links`;
}

function sumPairs({ pairs }: LabelMatrix, field: "packets" | "links"): number {
  return pairs.reduce((sum, pair) => sum + pair[field], 0);
}

function MatrixPanels({ matrix }: { matrix: LabelMatrix }) {
  const metric = useView().label_metric as "packets" | "bytes" | "links";
  const getValue = (pair: LabelPair) => Math.max(pair[metric] ?? 0, 1);
  const pairs = [...matrix.pairs].sort((left, right) => getValue(right) - getValue(left));
  if (pairs.length === 0) return <p className="placeholder">No links</p>;
  const [minimum, maximum] = [Math.min(...pairs.map(getValue)), Math.max(...pairs.map(getValue))];
  const pairsByKey = new Map(
    pairs.map((pair) => [getPairKey(pair.source, pair.destination), pair]),
  );
  const listLabels = (labels: string[], axis: "source" | "destination") =>
    pairs.some((pair) => pair[axis] === null) ? [...labels, null] : labels;
  const columns = listLabels(matrix.destinations, "destination");
  const renderCell = (pair?: LabelPair) =>
    pair && (
      <a
        title={describePair(pair)}
        style={{ background: getCellColor(getValue(pair), minimum, maximum) }}
      />
    );
  return (
    <div className="columns">
      <Panel title="Matrix" subtitle={`label version ${matrix.label_version}`}>
        <div className="label-matrix">
          <table className="heat-map">
            <tbody>
              {listLabels(matrix.sources, "source").map((source, row) => (
                <tr key={row}>
                  <th scope="row">{renderLabel(source)}</th>
                  {columns.map((destination, column) => (
                    <td key={column}>
                      {renderCell(pairsByKey.get(getPairKey(source, destination)))}
                    </td>
                  ))}
                </tr>
              ))}
            </tbody>
            <tfoot>
              <tr>
                <th>
                  ↑ sources
                  <br />
                  destinations →
                </th>
                {columns.map((destination, column) => (
                  <th key={column} scope="col">
                    <a>{renderLabel(destination)}</a>
                  </th>
                ))}
              </tr>
            </tfoot>
          </table>
        </div>
        <small className="heat-legend">
          {formatInteger(minimum)} <i /> {formatInteger(maximum)}
        </small>
      </Panel>
      <Panel title="Largest pairs">
        <Table
          columns={PAIR_COLUMNS}
          rows={pairs.slice(0, LISTED_PAIR_COUNT)}
          getKey={(pair) => getPairKey(pair.source, pair.destination)}
        />
      </Panel>
    </div>
  );
}

function MatrixView({ names }: { names: string[] }) {
  const view = useView();
  const name = view.labels || (names[0] ?? "");
  const matrix = useResource<LabelMatrix>(
    "matrix",
    {
      ...getCutParameters(view),
      ...getFilterParameters(view),
      group: name,
      label_version: view.label_version,
      top: LABELS_PER_AXIS,
      weight: view.label_metric === "bytes" ? "bytes" : "",
    },
    isLive(view) ? getScanIntervalMs : null,
  );
  const tables: Options = names.map((table, index) => [
    index === 0 && !view.labels ? "" : table,
    table,
  ]);
  return (
    <>
      <div className="toolbar">
        <CutSelector cut={matrix.answer} />
        <SelectField
          label="Labels"
          name="labels"
          otherChanges={{ label_version: "" }}
          options={tables}
        />
        <SelectField label="Color by" name="label_metric" options={METRICS} />
      </div>
      {Object.values(getFilterParameters(view)).some(Boolean) && (
        <p className="notice" role="status">
          The filters of the Traffic page apply.
        </p>
      )}
      <ResourceView resource={matrix} notSealed={<NotSealedNotice />}>
        {(answer) => (
          <>
            <CutSummary
              cut={answer}
              exportFilters={[getFilterParameters(view)]}
              pinChanges={
                view.label_version
                  ? undefined
                  : { labels: name, label_version: answer.label_version }
              }
            >
              <Statistic label="Packets" value={formatInteger(sumPairs(answer, "packets"))} />
              <Statistic label="Unique links" value={formatInteger(sumPairs(answer, "links"))} />
            </CutSummary>
            <MatrixPanels matrix={answer} />
          </>
        )}
      </ResourceView>
    </>
  );
}

export function LabelPage() {
  const listing = useResource<{ label_tables: { name: string }[] }>(
    "labels",
    {},
    getHistoryIntervalMs,
  );
  return (
    <ResourceView resource={listing}>
      {({ label_tables: tables }) =>
        tables.length > 0 ? (
          <MatrixView names={tables.map(({ name }) => name)} />
        ) : (
          <p className="placeholder">
            No label table. An operator adds one with{" "}
            <code>trafmat admin set-labels NAME FILE</code>.
          </p>
        )
      }
    </ResourceView>
  );
}
