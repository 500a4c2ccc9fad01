// Usage: node clickhouse_peer.mjs MAX_LEVEL FEED_FILE...
//
// Summarizes every merged window of levels 17 to MAX_LEVEL with embedded ClickHouse on one thread.
// Prints one JSON array per window in sealing order, then the CPU seconds without loading.
import { Session } from "chdb";

const MIN_LEVEL = 17;
const maxLevel = Number(process.argv[2]);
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
  for (let index = 0; index < 2 ** (maxLevel - MIN_LEVEL); ++index) {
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

// Returns the name of the table that holds the window's links.
function summarizeWindows(level, index) {
  const table = `links_${level}_${index}`;
  let select = `SELECT link, count() AS packet_count FROM packets_${index}`;
  let halves = [];
  if (level > MIN_LEVEL) {
    halves = [0, 1].map((half) => summarizeWindows(level - 1, 2 * index + half));
    select = `SELECT link, sum(packet_count) AS packet_count
              FROM (SELECT * FROM ${halves[0]} UNION ALL SELECT * FROM ${halves[1]})`;
  }
  session.query(`CREATE TABLE ${table} ENGINE = Memory AS ${select} GROUP BY link`);
  halves.forEach((half) => session.query(`DROP TABLE ${half} SYNC`));
  const summary = [
    ...queryNumbers(`SELECT count(), max(packet_count) FROM ${table}`),
    ...queryTopValues(table, "toUInt32(link)"),
    ...queryTopValues(table, "toUInt32(bitShiftRight(link, 32))"),
  ];
  console.log(JSON.stringify(summary));
  return table;
}

session.query("SET max_threads = 1, max_insert_threads = 1");
loadPackets(process.argv.slice(3));
const start = process.cpuUsage();
summarizeWindows(maxLevel, 0);
const usage = process.cpuUsage(start);
console.log((usage.user + usage.system) / 1e6);
session.cleanup();
