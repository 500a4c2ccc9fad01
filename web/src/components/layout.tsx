import type { ReactNode } from "react";

export function Panel({
  title,
  subtitle,
  controls,
  children,
}: {
  title: string;
  subtitle?: string;
  controls?: ReactNode;
  children: ReactNode;
}) {
  return (
    <section className="panel" aria-label={title}>
      <header>
        <h2>
          {title} <small>{subtitle}</small>
        </h2>
        {controls}
      </header>
      {children}
    </section>
  );
}

/** The style sheet selects a color by `state`. */
export function Badge({ state, children }: { state: string; children?: ReactNode }) {
  return (
    <span className="badge" data-state={state}>
      {children ?? state}
    </span>
  );
}

export function Statistic({ label, value, note }: { label: string; value: string; note?: string }) {
  return (
    <dl className="statistic" aria-label={label}>
      <dt>{label}</dt>
      <dd>
        {value} <small>{note}</small>
      </dd>
    </dl>
  );
}

export interface Column<Row> {
  title: string;
  renderCell: (row: Row) => ReactNode;
  /** Aligns the column to the left. Other columns are numeric. */
  isText?: boolean;
}

export function Table<Row>({
  columns,
  rows,
  getKey,
}: {
  columns: Column<Row>[];
  rows: Row[];
  getKey: (row: Row) => string | number;
}) {
  if (rows.length === 0) return <p className="placeholder">None</p>;
  const getClassName = (column: Column<Row>) => (column.isText ? "text" : undefined);
  return (
    <div className="table">
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th key={column.title} className={getClassName(column)}>
                {column.title}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr key={getKey(row)}>
              {columns.map((column) => (
                <td key={column.title} className={getClassName(column)}>
                  {column.renderCell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}
