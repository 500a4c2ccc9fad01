import type { HeatMap } from "../answers";
import { formatTimeSpan } from "../cut";
import { formatInteger } from "../format";
import { getScanIntervalMs } from "../poll_policies";
import { canSplitPrefix, getParentPrefix, getSubprefix } from "../prefix";
import { useResource } from "../resource";
import {
  changeView,
  getCutParameters,
  getFilterParameters,
  isLive,
  makeDrillDownUrl,
  makeViewUrl,
  useView,
} from "../view";
import { moveFocusInTable } from "./arrow_keys";
import { Panel } from "./layout";
import { ResourceView } from "./resource_view";
import { type Options, SelectField } from "./view_fields";

const METRICS: Options = [
  ["links", "Links"],
  ["packets", "Packets"],
];

/** Interpolates, by the logarithm of `value`, the gradient that the style sheet defines. */
export function getCellColor(value: number, minimum: number, maximum: number): string {
  const percent =
    minimum === maximum ? 200 : (200 * Math.log(value / minimum)) / Math.log(maximum / minimum);
  return percent < 100
    ? `color-mix(in oklab, var(--heat-low), var(--heat-middle) ${percent}%)`
    : `color-mix(in oklab, var(--heat-middle), var(--heat-high) ${Math.min(percent - 100, 100)}%)`;
}

function HeatMapGrid({ map }: { map: HeatMap }) {
  const view = useView();
  const rows = view.map_metric === "packets" ? map.packets : map.links;
  const values = rows.flat().filter((value) => value > 0);
  if (values.length === 0) return <p className="placeholder">No links between these prefixes</p>;
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];

  // The table has one tab stop. The arrow keys reach its other links.
  const renderPrefix = (prefix: string, isTabStop = false) => (
    <a href={makeDrillDownUrl(view, prefix, map)} tabIndex={isTabStop ? 0 : -1}>
      {prefix}
    </a>
  );
  const renderCell = (value: number, row: number, column: number) => {
    const [source, destination] = [
      getSubprefix(map.source, row),
      getSubprefix(map.destination, column),
    ];
    const counts = `${formatInteger(map.links[row]?.[column])} links, ${formatInteger(map.packets[row]?.[column])} packets`;
    const url =
      canSplitPrefix(source) && canSplitPrefix(destination)
        ? makeViewUrl(view, { map_source: source, map_destination: destination })
        : makeDrillDownUrl(view, source, map);
    return (
      <a
        href={url}
        tabIndex={-1}
        title={`${source} → ${destination}: ${counts}`}
        style={{ background: getCellColor(value, minimum, maximum) }}
      />
    );
  };
  return (
    <>
      <table className="heat-map" onKeyDown={moveFocusInTable}>
        <tbody>
          {rows.map((cells, row) => (
            <tr key={row}>
              <th scope="row">{renderPrefix(getSubprefix(map.source, row), row === 0)}</th>
              {cells.map((value, column) => (
                <td key={column}>{value > 0 && renderCell(value, row, column)}</td>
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
            {rows.map((_, column) => (
              <th key={column} scope="col">
                {renderPrefix(getSubprefix(map.destination, column))}
              </th>
            ))}
          </tr>
        </tfoot>
      </table>
      <small className="heat-legend">
        <span>
          {map.state}, {formatTimeSpan(map)}
        </span>
        {formatInteger(minimum)} <i /> {formatInteger(maximum)}
      </small>
    </>
  );
}

export function HeatMapPanel() {
  const view = useView();
  const { map_source: source, map_destination: destination } = view;
  const map = useResource<HeatMap>(
    "heat-map",
    { ...getCutParameters(view), source, destination },
    isLive(view) ? getScanIntervalMs : null,
  );
  const parent = {
    map_source: getParentPrefix(source),
    map_destination: getParentPrefix(destination),
  };
  const isZoomed = parent.map_source !== source || parent.map_destination !== destination;
  const hasFilters = Object.values(getFilterParameters(view)).some(Boolean);
  const controls = (
    <>
      {isZoomed && <button onClick={() => changeView(parent)}>Zoom out</button>}
      {isLive(view) && <button onClick={map.reload}>Refresh</button>}
      <SelectField label="Color by" name="map_metric" options={METRICS} />
    </>
  );
  return (
    <Panel
      title="Heat map"
      subtitle={hasFilters ? "ignores the filters" : "click a cell to zoom"}
      controls={controls}
    >
      <ResourceView resource={map}>{(answer) => <HeatMapGrid map={answer} />}</ResourceView>
    </Panel>
  );
}
