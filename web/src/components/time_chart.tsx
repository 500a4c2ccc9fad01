import {
  type ActiveElement,
  Chart,
  type ChartDataset,
  type ChartOptions,
  Legend,
  LineController,
  LineElement,
  LinearScale,
  PointElement,
  Tooltip,
} from "chart.js";
import { type KeyboardEvent, useEffect, useRef, useState } from "react";
import { formatCompact, formatInteger, formatTime } from "../format";

Chart.register(Legend, LineController, LineElement, LinearScale, PointElement, Tooltip);
// These colors are legible in both color schemes.
Chart.defaults.color = "#7a8594";
Chart.defaults.borderColor = "#7a859430";
const MARKER_COLOR = "#7a8594a0";

const MAX_TICK_COUNT = 8;
const DAY_MS = 86_400_000;
const TICK_STEPS_MS = [1, 5, 10, 30, 60, 300, 900, 3600, 21_600].map((seconds) => seconds * 1000);

export interface Series {
  label: string;
  /** In the form #rrggbb. */
  color: string;
  /** One per time. NaN leaves a gap. */
  values: number[];
}

export interface ChartPoint {
  timeMs: number;
  /** A point with a caveat is hollow, and no line touches it. */
  caveat?: string;
}

interface TimeChartProps {
  points: ChartPoint[];
  series: Series[];
  /** The time axis covers at least this. */
  spanMs: [begin: number, end: number];
  selectedTimeMs?: number;
  /** No line joins two points that are further apart. */
  maxGapMs?: number;
  onSelect: (index: number, seriesIndex: number) => void;
}

/** A point of `chart`, which may be an earlier state of the chart. */
interface Cursor {
  chart: TimeChartProps;
  index: number;
  seriesIndex: number;
}

const CURSOR_STEPS: Record<string, [index: number, seriesIndex: number]> = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
  Home: [-Infinity, 0],
  End: [Infinity, 0],
};

/** Returns up to MAX_TICK_COUNT round times. */
function makeTimeTicks(beginMs: number, endMs: number): { value: number }[] {
  const minStepMs = (endMs - beginMs) / MAX_TICK_COUNT;
  const stepMs =
    TICK_STEPS_MS.find((step) => step > minStepMs) ?? Math.ceil(minStepMs / DAY_MS) * DAY_MS;
  const firstIndex = Math.ceil(beginMs / stepMs);
  return Array.from({ length: MAX_TICK_COUNT }, (_, index) => ({
    value: (firstIndex + index) * stepMs,
  })).filter(({ value }) => value <= endMs);
}

/** Returns the date at midnight, and otherwise the time of day. */
function formatTick(timeMs: number): string | undefined {
  const [date, timeOfDay] = formatTime(timeMs).split(" ");
  return timeMs % DAY_MS === 0 ? date : timeOfDay;
}

function makeOptions({ points, series, spanMs, onSelect }: TimeChartProps): ChartOptions<"line"> {
  const timesMs = [...spanMs, ...points.map(({ timeMs }) => timeMs)];
  return {
    animation: false,
    maintainAspectRatio: false,
    interaction: { mode: "index", intersect: false },
    onClick: ({ y }, elements) => {
      const getDistance = ({ element }: ActiveElement) => Math.abs(element.y - (y ?? 0));
      const [nearest] = [...elements].sort((left, right) => getDistance(left) - getDistance(right));
      if (nearest) onSelect(nearest.index, nearest.datasetIndex);
    },
    scales: {
      x: {
        type: "linear",
        min: 1000 * Math.floor(Math.min(...timesMs) / 1000),
        max: 1000 * Math.floor(Math.max(...timesMs) / 1000 + 1),
        afterBuildTicks: (axis) => {
          axis.ticks = makeTimeTicks(axis.min, axis.max);
        },
        ticks: {
          maxRotation: 0,
          callback: (value) => formatTick(Number(value)),
        },
      },
      y: {
        beginAtZero: true,
        grace: "5%",
        ticks: {
          precision: 0,
          maxTicksLimit: 7,
          callback: (value) => formatCompact(Number(value)),
        },
      },
    },
    plugins: {
      legend: { display: series.length > 1, labels: { boxWidth: 12 } },
      tooltip: {
        callbacks: {
          title: ([item]) => `${formatTime(item?.parsed.x)} UTC`,
          label: (item) => `${item.dataset.label ?? ""}: ${formatInteger(item.parsed.y)}`,
          footer: ([item]) => points[item?.dataIndex ?? 0]?.caveat ?? "",
        },
      },
    },
  };
}

function makeDataset(
  { points, maxGapMs = Infinity }: TimeChartProps,
  { label, color, values }: Series,
): ChartDataset<"line"> {
  const isJoined = (index: number) => {
    const [left, right] = points.slice(index, index + 2);
    return left && right && !left.caveat && !right.caveat && right.timeMs - left.timeMs <= maxGapMs;
  };
  return {
    label,
    data: points.map(({ timeMs }, index) => ({ x: timeMs, y: values[index] ?? NaN })),
    borderColor: color,
    backgroundColor: `${color}20`,
    segment: { borderColor: ({ p0DataIndex }) => (isJoined(p0DataIndex) ? color : "transparent") },
    pointBackgroundColor: points.map(({ caveat }) => (caveat ? "transparent" : color)),
    pointRadius: points.map(({ caveat }) => (caveat ? 3 : 2)),
    pointBorderWidth: 1,
    borderWidth: 2,
  };
}

function drawTimeMarker({ ctx, chartArea, scales }: Chart, timeMs?: number): void {
  const x = timeMs && scales.x?.getPixelForValue(timeMs);
  if (!x) return;
  ctx.save();
  ctx.fillStyle = MARKER_COLOR;
  ctx.fillRect(x - 1, chartArea.top, 2, chartArea.height);
  ctx.restore();
}

function getCursorTimeMs({ chart, index }: Cursor): number {
  return chart.points[index]?.timeMs ?? Infinity;
}

/** Returns the point of `chart` that has the time of `cursor`, or else `cursor`. */
function refreshCursor(cursor: Cursor, chart: TimeChartProps): Cursor {
  const index = chart.points.findIndex(({ timeMs }) => timeMs === getCursorTimeMs(cursor));
  return index < 0 ? cursor : { ...cursor, chart, index };
}

function describeCursor({ chart: { points, series }, index, seriesIndex }: Cursor): string {
  const { label = "", values = [] } = series[seriesIndex] ?? {};
  const value = values[index];
  const text = Number.isFinite(value) ? formatInteger(value) : "no value";
  return `${label}: ${text} at ${formatTime(points[index]?.timeMs)} UTC. ${points[index]?.caveat ?? ""}`;
}

export function TimeChart(props: TimeChartProps) {
  const { points, series, selectedTimeMs } = props;
  const canvas = useRef<HTMLCanvasElement>(null);
  const chart = useRef<Chart<"line">>();
  const markerTimeMs = useRef<number>();
  // The point that the keyboard has selected.
  const [cursor, setCursor] = useState<Cursor>();
  const lastPoint = { chart: props, index: points.length - 1, seriesIndex: 0 };

  useEffect(() => {
    if (!canvas.current) return;
    chart.current = new Chart(canvas.current, {
      type: "line",
      data: { datasets: [] },
      options: { maintainAspectRatio: false },
      plugins: [
        {
          id: "marker",
          beforeDatasetsDraw: (drawn) => drawTimeMarker(drawn, markerTimeMs.current),
        },
      ],
    });
    return () => chart.current?.destroy();
  }, []);

  useEffect(() => {
    if (!chart.current) return;
    const { datasets } = chart.current.data;
    chart.current.options = makeOptions(props);
    // Reusing the dataset objects keeps a series hidden that the user hid in the legend.
    chart.current.data.datasets = props.series.map((entry, seriesIndex) =>
      Object.assign(datasets[seriesIndex] ?? {}, makeDataset(props, entry)),
    );
    markerTimeMs.current = cursor ? getCursorTimeMs(cursor) : props.selectedTimeMs;
    chart.current.update();
  }, [props, cursor]);

  const handleKey = (event: KeyboardEvent) => {
    const selected = refreshCursor(cursor ?? lastPoint, props);
    const { seriesIndex } = selected;
    if (event.key === "Enter") selected.chart.onSelect(selected.index, seriesIndex);
    const step = CURSOR_STEPS[event.key];
    if (!step) return;
    event.preventDefault();
    const clampIndex = (value: number, count: number) => Math.max(0, Math.min(value, count - 1));
    const index = points.filter(({ timeMs }) => timeMs < getCursorTimeMs(selected)).length;
    setCursor({
      chart: props,
      index: clampIndex(index + step[0], points.length),
      seriesIndex: clampIndex(seriesIndex + step[1], series.length),
    });
  };
  const marker = selectedTimeMs ? `${formatTime(selectedTimeMs)} UTC is marked.` : "";
  return (
    <>
      <div className="chart">
        <canvas
          ref={canvas}
          role="application"
          aria-label={`${describeCursor(lastPoint)}${marker} Arrow keys select a point, and Enter opens it.`}
          tabIndex={0}
          onKeyDown={handleKey}
          onBlur={() => setCursor(undefined)}
        />
      </div>
      <small aria-live="polite">{cursor && describeCursor(refreshCursor(cursor, props))}</small>
    </>
  );
}
