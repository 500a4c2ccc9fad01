import type { KeyboardEvent } from "react";

const DIRECTIONS: Record<string, [rowStep: number, columnStep: number]> = {
  ArrowUp: [-1, 0],
  ArrowDown: [1, 0],
  ArrowLeft: [0, -1],
  ArrowRight: [0, 1],
};

/** Moves the focus to a table's next link in the direction of an arrow key. */
export function moveFocusInTable(event: KeyboardEvent<HTMLTableElement>): void {
  const direction = DIRECTIONS[event.key];
  const start = document.activeElement?.closest<HTMLTableCellElement>("td, th");
  if (!direction || !start) return;
  event.preventDefault();
  const { rows } = event.currentTarget;
  const startRow = start.closest("tr")?.rowIndex ?? 0;
  for (let distance = 1; distance < rows.length; distance++) {
    const cell =
      rows[startRow + distance * direction[0]]?.cells[start.cellIndex + distance * direction[1]];
    const link = cell?.querySelector("a");
    link?.focus();
    if (link) break;
  }
}
