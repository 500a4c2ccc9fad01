import type { Cut, RankedAddress } from "../answers";
import { formatChange, formatInteger, formatShare } from "../format";
import { makeDrillDownUrl, useView } from "../view";
import { type Column, Panel, Table } from "./layout";
import { SelectField } from "./view_fields";

interface RankingProps {
  title: string;
  subtitle: string;
  valueTitle: string;
  cut: Cut;
  entries: RankedAddress[];
  /** The sum of the values of all addresses, ranked or not. */
  total: number;
  baseline?: RankedAddress[];
}

export function RankingPanel({
  title,
  subtitle,
  valueTitle,
  cut,
  entries,
  total,
  baseline,
}: RankingProps) {
  const view = useView();
  const columns: Column<RankedAddress>[] = [
    {
      title: "Pseudonym",
      isText: true,
      renderCell: ({ address, value }) => (
        <a
          className="ranked-address"
          href={makeDrillDownUrl(view, address, cut)}
          style={{ backgroundSize: formatShare(value, entries[0]?.value ?? 0) }}
        >
          {address}
        </a>
      ),
    },
    { title: valueTitle, renderCell: ({ value }) => formatInteger(value) },
    baseline
      ? {
          title: "Change",
          renderCell: ({ address, value }) =>
            formatChange(value, baseline.find((entry) => entry.address === address)?.value),
        }
      : { title: "Share", renderCell: ({ value }) => <small>{formatShare(value, total)}</small> },
  ];
  return (
    <Panel title={title} subtitle={subtitle}>
      <Table columns={columns} rows={entries} getKey={(entry) => entry.address} />
    </Panel>
  );
}

export function WeightField() {
  return (
    <SelectField
      label="Rank by"
      name="weight"
      options={[
        ["packets", "Packets"],
        ["bytes", "Bytes"],
      ]}
    />
  );
}

export function TopCountField() {
  return (
    <SelectField
      label="Top"
      name="top"
      options={["10", "25", "100"].map((count) => [count, count])}
    />
  );
}
