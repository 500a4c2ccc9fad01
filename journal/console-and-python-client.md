# Web console and Python client

All timings are from a 32-core machine that other builds and clusters kept at a load average of 30 to
170, with 3 nodes on loopback. They show proportions, not what an idle machine achieves.

## Libraries

`make build` must work with Debian 12 packages alone, and a committed bundle cannot be reviewed.

| Option | Outcome |
|---|---|
| No framework | Not built. Replacing tables every 2 s loses focus and text selection, so it would need its own DOM diffing. |
| Preact, D3 | Debian has only Preact 8 and D3 5. |
| React 18 and Chart.js 3.9, bundled by Debian's esbuild | Chosen: 388 KB. The bundle has the same bytes with and without `node_modules`. |

The heat map is an HTML table, so its cells are ordinary links. The view is in the URL fragment, so
links and the back button need no router. Selenium drives the tests because it reuses the Python
cluster harness and reference, and keeps npm out of `make test`.

A wrong guess: that `python3-scipy` could be installed. It depends on Pythran, which depends on Boost
1.74 headers, which conflict with 1.81. The Makefile unpacks the package into `build/` instead.

## Console load time

Milliseconds from navigation until all panels are laid out, in headless Chromium.

| View | Three runs |
|---|---|
| Traffic, level 17, 2 feeds | 1,017, 1,078, 1,025 |
| Traffic, level 27, 2 feeds | 1,053, 1,603, 1,743 |
| Traffic, level 20, 64 feeds | 890, 774, 636 |
| Drill-down, level 17 | 921, 660, 873 |
| Drill-down, level 27 | 1,040, 989, 832 |
| Health, 64 feeds | 847, 616, 640 |
| Traffic, level 27, `top=10000` typed into the URL | 15,090, 12,618, 11,532 |

The Health page of 2 feeds took 413 to 506 ms, so that much is the browser's start on this machine.
40,000 table rows blocked the page, so the console now limits `top` to 100.

## Python client

`bench/python_client.py`, median of three.

| Operation | Small | Large |
|---|---|---|
| `send_headers` | 1 header: 20 ms; 2^17: 20 ms | 2^23: 12 million headers/s |
| `query_cut`, cached | `top=10`: 2.4 ms | `top=10000`: 54 ms |
| `read_links` | 72,189 links: 17 ms | 2.95 million: 96 ms, or 31 million links/s |
| `to_sparse` | 35 ms | 1,509 ms |
| `to_dataframe` | 48 ms | 1,424 ms |

The conversions are the slowest step. For the large cut, creating 780,000 label strings takes 317 to
428 ms per axis. `np.unique` takes 112 to 255 ms for the sorted sources and 373 to 728 ms for the
destinations. Two 16-bit radix passes in NumPy took 145 to 259 ms and 341 to 548 ms, which is within
the noise, so `np.unique` stays. Callers who need no labels can use the arrays of `Links` directly.

The sender requires `first_sequence`. Defaulting to the end of the log would count a file twice when
a crashed script is run again.

## Gaps and baselines

A history omits a step in which no window was sealed, so an outage and a slow feed look alike. Breaking the
line at every omitted step would leave a slow feed without a line. It breaks at 2.5 times the median interval
instead. Dropping the points that count a silent feed's last window would empty the chart for as long as any
feed is silent, so they are hollow and unconnected.

An open window has no comparable baseline: unique links do not scale with the packet count, and the feeds'
open windows span different times. The console says so, and offers time ranges, which it shifts exactly.
