"""The dashboard's queries return data from a Prometheus server that scrapes a running cluster."""

import itertools
import json
import math
import re
import shutil
import subprocess
import urllib.parse
import urllib.request

import pytest
from harness.processes import SOURCE_DIRECTORY, wait_until
from harness.reference import make_headers

WINDOW_SIZE = 1 << 17
DASHBOARD = json.loads((SOURCE_DIRECTORY / "packaging" / "grafana-dashboard.json").read_text())


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--feed-names", "north", "south", feed_count=2)


@pytest.fixture
def run_query(cluster, tmp_path):
    if not shutil.which("prometheus"):
        pytest.skip("prometheus is not installed")
    targets = [node["http_address"] for node in cluster.nodes]
    config_path, log_path = tmp_path / "prometheus.yml", tmp_path / "prometheus.log"
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s"},
        "scrape_configs": [{"job_name": "trafmat", "static_configs": [{"targets": targets}]}]}))
    with open(log_path, "wb") as log:
        server = subprocess.Popen(
            ["prometheus", f"--config.file={config_path}", "--web.listen-address=127.0.0.1:0",
             f"--storage.tsdb.path={tmp_path / 'tsdb'}"], stderr=log)
    try:
        wait_until(lambda: "ready to receive web requests" in log_path.read_text())
        address = wait_until(
            lambda: re.search(r'"Listening on" address=(\S+)', log_path.read_text())).group(1)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def run(expression):
            query = expression.replace("$job", "trafmat").replace("$__rate_interval", "1m")
            url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
            with opener.open(url) as response:
                return [series for series in json.load(response)["data"]["result"]
                        if math.isfinite(float(series["value"][1]))]

        yield run
    finally:
        server.terminate()
        server.wait()


def test_every_panel_has_data_and_the_labels_of_its_legend(cluster, run_query):
    indexes = itertools.count()

    def send_window_and_query(expression):
        index = next(indexes)
        headers = make_headers(index, WINDOW_SIZE, invalid_share=0)
        assert cluster.api.post_batch(0, index * WINDOW_SIZE, headers).status == 200
        cluster.api.query(level=17, index=index, feeds=0)
        return run_query(expression)

    wait_until(lambda: len(run_query("trafmat_node_cpu_seconds")) == len(cluster.nodes))
    for panel in DASHBOARD["panels"]:
        for target in panel.get("targets", []):
            # A filter hides a series in a healthy cluster.
            expression = target["expr"].removesuffix(" > 0")
            results = run_query(expression) or wait_until(
                lambda: send_window_and_query(expression))
            labels = set(re.findall(r"{{(\w+)}}", target["legendFormat"]))
            assert all(labels == series["metric"].keys() - {"__name__", "job"}
                       for series in results), (expression, results)
