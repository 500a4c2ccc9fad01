import numpy as np
import pytest
import trafmat
from harness.processes import wait_until
from harness.volume import check_byte_answer, check_drill_down, make_records
from python_client.test_openapi import OPERATIONS, check_response


def test_lengths_and_ports_are_sent_and_read(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    expected = make_records(0, 140_000)
    headers = trafmat.make_headers(expected["source"], expected["destination"], expected["status"])
    records = trafmat.add_details(headers, *(
        expected[name] for name in ("length", "protocol", "source_port", "destination_port")))
    records["flags"] = expected["flags"]
    client.create_sender(feed=0, first_sequence=0).send_headers(records)
    client.create_sender(feed=1, first_sequence=0).send_headers(trafmat.add_details(headers, 100))
    wait_until(lambda: len(client.query_cut(level=17)["windows"]) == 2)

    cut = {"level": 17, "index": 0, "feeds": 0}
    answer = client.query_cut(weight="bytes", **cut)
    check_byte_answer(answer, cluster.key, [expected])
    drill_down = client.get_drill_down("0.0.0.0/1", weight="bytes", services=True, **cut)
    check_drill_down(drill_down, cluster.key, [expected])
    assert trafmat.make_service_frame(drill_down).loc["sent", 1]["bytes"] == (
        drill_down["top_services"]["sent"][0]["bytes"])
    links = client.read_links(weight="bytes", **cut)
    assert links.to_dataframe()["bytes"].sum() == links.cut["valid_bytes"] == answer["valid_bytes"]
    links = client.read_links(weight="bytes", **cut | {"feeds": 1})
    assert np.array_equal(links.bytes, 100 * links.packets)
    history = trafmat.make_history_frame(client.get_history(level=17, feeds=0, weight="bytes"))
    assert history["max_source_bytes"].iloc[-1] == answer["top_sources"][0]["value"]
    with pytest.raises(trafmat.InvalidArgumentError, match="feeds=1 have packets without"):
        client.get_drill_down("0.0.0.0/1", services=True, level=17, index=0)
    with pytest.raises(ValueError, match="ports need protocols"):
        trafmat.add_details(headers, 100, source_ports=53, destination_ports=53)

    for operation, target in [("queryCut", "query?"),
                              ("getDrillDown", "drill-down?address=0.0.0.0/0&")]:
        response = cluster.api.request("GET", f"/v1/{target}level=17&feeds=0&weight=bytes")
        check_response(OPERATIONS[operation], response)
