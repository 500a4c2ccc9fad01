import ipaddress
import json
import shutil
from pathlib import Path

import numpy as np
import trafmat
from harness.api import Api
from harness.processes import run_trafmat, wait_until
from harness.reference import anonymize_addresses

REAL_ADDRESS = "198.51.100.77"
REVEAL_BODY = json.dumps({"pseudonyms": ["1.2.3.4"]})


def compute_pseudonym(key, address):
    value = np.array([int(ipaddress.IPv4Address(address))], np.uint32)
    return str(ipaddress.IPv4Address(int(anonymize_addresses(key, value)[0])))


def connect_to_first_node(cluster):
    """Returns clients with the roles operator and reveal, and the token of the second."""
    operator = Api(cluster.api.addresses[:1], cluster.read_token("operator"))
    token = operator.request("POST", "/v1/credentials/ana?roles=reveal").json["token"]
    return operator, Api(operator.addresses, token), token


def connect_as_auditor(operator):
    """Returns a client that may list the audited pseudonyms, and its token."""
    token = operator.request("POST", "/v1/credentials/auditor?roles=operator,reveal").json["token"]
    return Api(operator.addresses, token), token


def test_both_directions_are_exact_and_audited_without_real_addresses(start_cluster, tmp_path):
    cluster = start_cluster()
    operator, revealer, token = connect_to_first_node(cluster)
    pseudonym = compute_pseudonym(cluster.key, REAL_ADDRESS)
    prefix = str(ipaddress.ip_network(f"{pseudonym}/24", strict=False))
    expected = [{"pseudonym": pseudonym, "address": REAL_ADDRESS},
                {"pseudonym": prefix, "address": "198.51.100.0/24"}]

    (tmp_path / "token").write_text(token)
    options = ["--cluster", cluster.cluster_file, "--token-file", tmp_path / "token"]
    output = run_trafmat("anonymize", *options, "--format", "json",
                         input=f"{REAL_ADDRESS}\n{REAL_ADDRESS}/24\n").stdout
    assert json.loads(output) == {"mappings": expected}
    output = run_trafmat("reveal", *options, "--format", "csv", pseudonym, prefix).stdout
    assert output.split() == ["pseudonym,address"] + [",".join(row.values()) for row in expected]

    auditor, auditor_token = connect_as_auditor(operator)
    (tmp_path / "auditor.token").write_text(auditor_token)
    records = auditor.get_json("/v1/audit")["records"]
    assert [(record["credential"], record["operation"], record["pseudonyms"]) for record in records
            ] == [("ana", name, [pseudonym, prefix]) for name in ("reveal", "anonymize")]
    assert auditor.get_json("/v1/audit", limit=1)["records"] == records[:1]
    assert auditor.get_json("/v1/audit", before=records[0]["time"])["records"] == records[1:]
    paths = [*cluster.directory.rglob("audit.jsonl"), *cluster.directory.rglob("node-*.log")]
    assert len(paths) == 6 and not any("198.51.100." in path.read_text() for path in paths)

    cluster.kill_node(0)
    shutil.rmtree(cluster.nodes[0]["data_directory"])
    listing = run_trafmat("audit", "--cluster", cluster.cluster_file, "--format", "json",
                          "--token-file", tmp_path / "auditor.token").stdout
    assert json.loads(listing) == {"records": records, "unreachable_nodes": [0]}


def test_credential_changes_apply_on_every_node_at_once(start_cluster):
    cluster = start_cluster("--set", "failure_timeout=60s")
    operator, _, token = connect_to_first_node(cluster)
    clients = [Api([address], token) for address in cluster.api.addresses]
    assert {client.request("POST", "/v1/reveal", REVEAL_BODY).status for client in clients} == {200}
    assert operator.request("DELETE", "/v1/credentials/ana").status == 200
    assert {client.request("POST", "/v1/reveal", REVEAL_BODY).status for client in clients} == {401}


def test_audit_records_survive_replacing_every_disk_in_turn(start_cluster):
    cluster = start_cluster()
    operator, revealer, _ = connect_to_first_node(cluster)
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200
    records = operator.get_json("/v1/audit")["records"]
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
        shutil.rmtree(node["data_directory"])
        cluster.restart_node(node["id"])
        path = Path(node["data_directory"]) / "audit.jsonl"
        wait_until(lambda: path.exists() and records[0]["time"] in path.read_text())
    wait_until(lambda: records[0] in operator.get_json("/v1/audit")["records"])


def test_requests_without_the_role_or_a_valid_body_are_refused(start_cluster):
    cluster = start_cluster(node_count=1)
    operator, revealer, _ = connect_to_first_node(cluster)
    for target in ("/v1/reveal", "/v1/anonymize"):
        assert cluster.api.request("POST", target, REVEAL_BODY).status == 401
        assert operator.request("POST", target, REVEAL_BODY).status == 403
        assert revealer.request("GET", f"{target}?address={REAL_ADDRESS}").status == 404
    assert cluster.api.request("GET", "/v1/audit").status == 401
    assert revealer.request("GET", "/v1/audit").status == 403

    for document in [REAL_ADDRESS, [REAL_ADDRESS], {"addresses": REAL_ADDRESS}, {"addresses": []},
                     {"addresses": [f"{REAL_ADDRESS}/40"]}, {"addresses": [7]}, {REAL_ADDRESS: []},
                     {"addresses": [REAL_ADDRESS] * 1001}, {"pseudonyms": [REAL_ADDRESS]}]:
        for body in (json.dumps(document), json.dumps(document)[:-1]):
            response = revealer.request("POST", "/v1/anonymize", body)
            assert response.status == 400 and REAL_ADDRESS.encode() not in response.body
    assert operator.get_json("/v1/audit")["records"] == []
    assert revealer.request("POST", "/v1/reveal", REVEAL_BODY).status == 200


def test_nothing_is_revealed_until_two_copies_of_the_audit_record_are_durable(start_cluster):
    cluster = start_cluster()
    operator, revealer, _ = connect_to_first_node(cluster)
    paths = [Path(node["data_directory"]) / "audit.jsonl" for node in cluster.nodes]
    for path in paths[1:]:
        path.mkdir()
    refusal = revealer.request_once("POST", "/v1/reveal", REVEAL_BODY)
    assert refusal.status == 503 and list(refusal.json) == ["error", "message"]

    paths[1].rmdir()
    wait_until(lambda: revealer.request_once("POST", "/v1/reveal", REVEAL_BODY).status == 200)
    record = connect_as_auditor(operator)[0].get_json("/v1/audit")["records"][0]
    assert record["pseudonyms"] == ["1.2.3.4"]
    assert json.loads(paths[1].read_text().splitlines()[-1])["time"] == record["time"]


def test_real_address_sent_as_a_pseudonym_reaches_no_disk_and_no_operator(start_cluster):
    cluster = start_cluster(node_count=1)
    operator, revealer, _ = connect_to_first_node(cluster)
    path = Path(cluster.nodes[0]["data_directory"]) / "audit.jsonl"
    unencrypted_record = {
        "version": 1, "time": "2020-01-01T00:00:00.000000Z", "node": 0, "sequence": 0,
        "credential": "ana", "operation": "reveal", "pseudonyms": ["1.2.3.4"]}
    path.write_text(json.dumps(unencrypted_record) + "\n")
    revealer.request("POST", "/v1/reveal", json.dumps({"pseudonyms": [REAL_ADDRESS]}))
    assert REAL_ADDRESS not in path.read_text()
    assert REAL_ADDRESS.encode().hex() not in path.read_text()
    new_record, old_record = connect_as_auditor(operator)[0].get_json("/v1/audit")["records"]
    assert (new_record["pseudonyms"], old_record) == ([REAL_ADDRESS], unencrypted_record)

    for output_format in ("table", "csv", "json"):
        listing = run_trafmat(
            "audit", "--cluster", cluster.cluster_file, "--format", output_format,
            "--token-file", cluster.directory / "tokens" / "operator.token").stdout
        assert REAL_ADDRESS not in listing and "1.2.3.4" not in listing
        assert "pseudonym_count" in listing
    assert [record["pseudonym_count"] for record in json.loads(listing)["records"]] == [1, 1]


def test_long_lists_are_sent_in_batches(start_cluster):
    cluster = start_cluster(node_count=1)
    token_path = cluster.directory / "tokens/reveal.token"
    operator = Api(cluster.api.addresses, cluster.read_token("operator"))
    values = np.arange(2500, dtype=np.uint32) * 1_000_003
    addresses, pseudonyms = ([str(ipaddress.IPv4Address(value)) for value in array.tolist()]
                             for array in (values, anonymize_addresses(cluster.key, values)))
    options = ["--cluster", cluster.cluster_file, "--token-file", token_path, "--format=json"]

    result = run_trafmat("anonymize", *options, input="\n".join([*addresses, "x"]), check=False)
    assert result.returncode != 0 and "addresses[2500]" in result.stderr and not result.stdout
    for command, inputs in [("anonymize", addresses), ("reveal", pseudonyms)]:
        # With the padding, the input exceeds 1 MiB.
        output = run_trafmat(command, *options, input=(" " * 500).join(inputs)).stdout
        assert json.loads(output)["mappings"] == [
            {"pseudonym": pseudonym, "address": address}
            for pseudonym, address in zip(pseudonyms, addresses)]
    assert [record["pseudonym_count"] for record in operator.get_json("/v1/audit")["records"]
            ].count(500) >= 2
    client = trafmat.Client.from_cluster_file(cluster.cluster_file, token_path)
    assert client.anonymize_addresses(iter(addresses)) == pseudonyms
    assert client.reveal_pseudonyms(pseudonyms) == addresses
