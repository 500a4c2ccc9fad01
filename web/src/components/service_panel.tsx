import type { Service } from "../answers";
import { formatInteger, formatShare } from "../format";
import { type Column, Panel, Table } from "./layout";

const PROTOCOL_NAMES: Record<number, string> = {
  1: "ICMP",
  6: "TCP",
  17: "UDP",
  47: "GRE",
  50: "ESP",
  132: "SCTP",
};

interface ServiceProps {
  title: string;
  services: Service[];
  weight: "packets" | "bytes";
  /** The sum of that field over all services, ranked or not. */
  total: number;
}

export function ServicePanel({ title, services, weight, total }: ServiceProps) {
  const columns: Column<Service>[] = [
    {
      title: "Protocol",
      isText: true,
      renderCell: ({ protocol }) => PROTOCOL_NAMES[protocol] ?? protocol,
    },
    { title: "From port", renderCell: (row) => row.source_port ?? "none" },
    { title: "To port", renderCell: (row) => row.destination_port ?? "none" },
    { title: "Packets", renderCell: (row) => formatInteger(row.packets) },
    { title: "Bytes", renderCell: (row) => formatInteger(row.bytes) },
    { title: "Share", renderCell: (row) => <small>{formatShare(row[weight], total)}</small> },
  ];
  return (
    <Panel title={title} subtitle={`by ${weight}`}>
      <Table
        columns={columns}
        rows={services}
        getKey={(row) => [row.protocol, row.source_port, row.destination_port].join()}
      />
    </Panel>
  );
}
