import {
  Chart,
  type ChartOptions,
  Filler,
  Legend,
  LineController,
  LineElement,
  LinearScale,
  PointElement,
  Tooltip,
} from "chart.js";
import { useEffect, useRef } from "react";
import { formatCompact, formatInteger, formatTime } from "../format";

Chart.register(Filler, Legend, LineController, LineElement, LinearScale, PointElement, Tooltip);
// These colors are legible in both color schemes.
Chart.defaults.color = "#7a8594";
Chart.defaults.borderColor = "#7a859430";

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

interface TimeChartProps {
  timesMs: number[];
  series: Series[];
  onSelect: (index: number) => void;
}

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

function makeOptions({ timesMs, series, onSelect }: TimeChartProps): ChartOptions<"line"> {
  return {
    animation: false,
    maintainAspectRatio: false,
    interaction: { mode: "index", intersect: false },
    onClick: (_, [element]) => {
      if (element) onSelect(element.index);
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
        },
      },
    },
  };
}

export function TimeChart(props: TimeChartProps) {
  const canvas = useRef<HTMLCanvasElement>(null);
  const chart = useRef<Chart<"line">>();

  useEffect(() => {
    if (!canvas.current) return;
    chart.current = new Chart(canvas.current, {
      type: "line",
      data: { datasets: [] },
      options: { maintainAspectRatio: false },
    });
    return () => chart.current?.destroy();
  }, []);

  useEffect(() => {
    if (!chart.current) return;
    const { datasets } = chart.current.data;
    chart.current.options = makeOptions(props);
    // Reusing the dataset objects keeps a series hidden that the user hid in the legend.
    chart.current.data.datasets = props.series.map(({ label, color, values }, seriesIndex) =>
      Object.assign(datasets[seriesIndex] ?? {}, {
        label,
        data: props.timesMs.map((x, index) => ({ x, y: values[index] ?? NaN })),
        borderColor: color,
        backgroundColor: `${color}20`,
        pointBackgroundColor: color,
        borderWidth: 2,
        pointRadius: 1.5,
        fill: seriesIndex === 0,
      }),
    );
    chart.current.update();
  }, [props]);

  const description = props.series.map(
    ({ label, values }) => `${label}: ${formatInteger(values.at(-1))} at the last point`,
  );
  return (
    <div className="chart">
      <canvas ref={canvas} role="img" aria-label={description.join("; ")} />
    </div>
  );
}
