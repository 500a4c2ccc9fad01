// Usage: node clickhouse_peer.mjs LEVEL OUTPUT_FILE INPUT_FILE...
//
// Summarizes merged windows with embedded ClickHouse on one thread. compare.py describes the
// arguments and the output.
import { Session } from "chdb";

const MIN_LEVEL = 17;
const MAX_LEVEL = 27;
const outputLevel = Number(process.argv[2]);
const [outputPath, ...inputPaths] = process.argv.slice(3);
const session = new Session();

function loadPackets(paths) {
  session.query(`CREATE TABLE packets (window UInt32, link UInt64) ENGINE = MergeTree ORDER BY window`);
  for (const path of paths) {
    session.queryBind(
      `INSERT INTO packets
       SELECT bitShiftRight(rowNumberInAllBlocks(), ${MIN_LEVEL}), link
       FROM file({path:String}, RowBinary, 'link UInt64, status UInt8') WHERE status = 0`,
      { path },
    );
  }
  for (let index = 0; index < 2 ** (outputLevel - MIN_LEVEL); ++index) {
    session.query(`CREATE TABLE packets_${index} ENGINE = Memory AS SELECT link FROM packets WHERE window = ${index}`);
  }
  session.query("DROP TABLE packets SYNC");
}

function queryNumbers(sql) {
  return session.query(sql, "TSV").match(/-?\d+/g).map(Number);
}

function queryTopValues(table, address) {
  return queryNumbers(
    `SELECT groupArraySorted(10)(-packets), groupArraySorted(10)(-degree)
     FROM (SELECT sum(packet_count) AS packets, count() AS degree FROM ${table} GROUP BY ${address})`,
  ).map((negated) => -negated);
}

// The next three functions return the name of the table that holds the window's links.

function summarizeLinks(table, select) {
  session.query(`CREATE TABLE ${table} ENGINE = Memory AS ${select} GROUP BY link`);
  const summary = [
    ...queryNumbers(`SELECT count(), max(packet_count) FROM ${table}`),
    ...queryTopValues(table, "toUInt32(link)"),
    ...queryTopValues(table, "toUInt32(bitShiftRight(link, 32))"),
  ];
  console.log(JSON.stringify(summary));
  return table;
}

function summarizeHalves(table, halves) {
  summarizeLinks(
    table,
    `SELECT link, sum(packet_count) AS packet_count
     FROM (SELECT * FROM ${halves[0]} UNION ALL SELECT * FROM ${halves[1]})`,
  );
  halves.forEach((half) => session.query(`DROP TABLE ${half} SYNC`));
  return table;
}

function summarizeWindows(level, index) {
  const table = `links_${level}_${index}`;
  return level === MIN_LEVEL
    ? summarizeLinks(table, `SELECT link, count() AS packet_count FROM packets_${index}`)
    : summarizeHalves(table, [0, 1].map((half) => summarizeWindows(level - 1, 2 * index + half)));
}

// Returns the function to measure.
function loadInputs() {
  if (inputPaths[0].endsWith(".hdr")) {
    loadPackets(inputPaths);
    return () => summarizeWindows(outputLevel, 0);
  }
  inputPaths.forEach((path, half) =>
    session.queryBind(`CREATE TABLE half_${half} ENGINE = Memory AS SELECT * FROM file({path:String}, Native)`, { path }),
  );
  return () => summarizeHalves("links", ["half_0", "half_1"]);
}

session.query("SET max_threads = 1, max_insert_threads = 1, engine_file_truncate_on_insert = 1");
const summarize = loadInputs();
const start = process.cpuUsage();
const table = summarize();
const usage = process.cpuUsage(start);
console.log(JSON.stringify([usage.user / 1e6, usage.system / 1e6]));
if (outputLevel < MAX_LEVEL) {
  session.queryBind(`INSERT INTO FUNCTION file({path:String}, Native) SELECT * FROM ${table}`, { path: outputPath });
}
session.cleanup();
