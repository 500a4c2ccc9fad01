"""Checks docs/openapi.yaml against a running cluster."""

import json
import re
from pathlib import Path
from urllib.parse import urlencode

import jsonschema
import yaml
from harness.api import Api, is_admin_change, make_admin_headers
from harness.processes import SOURCE_DIRECTORY, wait_until
from harness.reports import wait_for_report
from harness.volume import make_records, send_records

DOCUMENT_PATH = SOURCE_DIRECTORY / "docs" / "openapi.yaml"
DOCUMENT = yaml.safe_load(DOCUMENT_PATH.read_text())
OPENAPI_SCHEMA_PATH = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
METHODS = {"get", "post", "put", "delete", "patch"}
REQUIRED_COMPANIONS = {"byte_order": {"format": "links"}, "to": {"from": "-1h"},
                       "sequence_end": {"from": "-1h"}}
BATCH_BODIES = {"hdr": bytes(9), "hdrx": make_records(0, 1, invalid_share=0).tobytes()}


def resolve_references(value):
    if isinstance(value, list):
        return [resolve_references(item) for item in value]
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        section, name = value["$ref"].split("/")[-2:]
        return resolve_references(DOCUMENT["components"][section][name])
    return {key: resolve_references(item) for key, item in value.items()}


PATHS = resolve_references(DOCUMENT["paths"])
OPERATIONS = {
    item[method]["operationId"]: item[method] | {
        "method": method.upper(), "path": path,
        "parameters": item.get("parameters", []) + item[method].get("parameters", [])}
    for path, item in PATHS.items() for method in item if method in METHODS
}


def make_strict_schema(schema):
    """Converts an OpenAPI schema to a JSON Schema that also refuses undocumented fields."""
    result = dict(schema)
    if schema.get("nullable"):
        result["type"] = [schema["type"], "null"]
    if "items" in schema:
        result["items"] = make_strict_schema(schema["items"])
    for keyword in {"oneOf", "anyOf"} & schema.keys():
        result[keyword] = list(map(make_strict_schema, schema[keyword]))
    if "properties" in schema:
        result["additionalProperties"] = False
        result["properties"] = {
            name: make_strict_schema(field) for name, field in schema["properties"].items()}
        for base in map(make_strict_schema, result.pop("allOf", [])):
            result["properties"] |= base["properties"]
            result["required"] = result["required"] + base.get("required", [])
    return result


def list_sample_values(parameter):
    schema = parameter["schema"]
    return schema.get("enum") or [parameter.get("example", schema.get("default"))]


def check_response(operation, response):
    responses = operation["responses"]
    description = responses.get(str(response.status)) or responses["default"]
    media_type = description["content"][response.headers.get_content_type()]
    if "schema" in media_type:
        jsonschema.Draft4Validator(make_strict_schema(media_type["schema"])).validate(response.json)
    headers = description.get("headers", {})
    assert all(name in response.headers for name in headers if headers[name].get("required"))
    assert all(name in headers for name in response.headers if name.startswith("Trafmat-"))


class OperationCaller:
    """Builds requests from the document's examples, and checks every response against it."""

    def __init__(self, api):
        self.api = api
        self.succeeded_ids = set()

    def call_operation(self, operation_id, **values):
        operation = OPERATIONS[operation_id]
        path, body = operation["path"], None
        for parameter in operation["parameters"]:
            name = parameter["name"]
            if parameter["in"] == "header":  # Api adds them.
                continue
            if parameter.get("required") or (name == "level" and "from" not in values):
                values.setdefault(name, parameter["example"])
            if parameter["in"] == "path":
                path = path.replace(f"{{{name}}}", str(values.pop(name)))
        if operation.get("requestBody", {}).get("required"):
            content = operation["requestBody"]["content"]
            body = content.get("text/plain", {}).get(
                "example", BATCH_BODIES[values.get("format", "hdr")])
            if json_body := content.get("application/json"):
                body = json.dumps(json_body["example"])
        response = self.api.request(operation["method"], f"{path}?{urlencode(values)}", body)
        check_response(operation, response)
        if response.status == 200:
            self.succeeded_ids.add(operation_id)
        return response

    def check_status(self, expected_status, operation_id, **values):
        response = self.call_operation(operation_id, **values)
        assert response.status == expected_status, (operation_id, values, response.body)
        return response


def test_document_is_valid_and_has_the_paths_of_the_source_code():
    jsonschema.validate(DOCUMENT, json.loads(OPENAPI_SCHEMA_PATH.read_text()))
    sources = [
        *SOURCE_DIRECTORY.glob("src/server/routes/*_routes.cc"), *SOURCE_DIRECTORY.glob("web/*.cc")]
    literals = re.findall(r'"(/[\w/*.-]*)"', "".join(
        line for source in sources for line in source.open() if "EMBED_TEXT_FILE" not in line))
    computed_paths = {"/v1/reveal", "/v1/anonymize"}
    assert {re.sub(r"{\w+}", "*", path) for path in PATHS} == set(literals) | computed_paths


def check_mutations(caller, cluster):
    caller.check_status(409, "sendBatch")
    cluster.api.headers = {"Authorization": f"Bearer {cluster.read_token('operator')}"}
    caller.check_status(200, "addCredential", roles="analyst")
    token = caller.check_status(
        200, "addCredential", name="all", roles="analyst,reveal,operator", feeds=2).json["token"]
    cluster.api.headers = {"Authorization": f"Bearer {token}"}
    for operation_id in ("addFeed", "nameFeed"):
        caller.check_status(200, operation_id, feed=2)
    caller.check_status(200, "sendBatch", feed=2, format="hdrx")
    caller.check_status(200, "retireFeed", feed=2)
    caller.check_status(403, "sendBatch")
    for operation_id in ("removeCredential", "revealPseudonyms", "anonymizeAddresses",
                         "setLabelTable", "removeLabelTable", "setLabelTable",
                         "raiseFeatureVersion", "startDrain", "cancelDrain", "startDrain"):
        caller.check_status(200, operation_id)
    wait_until(lambda: cluster.api.get_status()["nodes"][3]["state"] == "drained")
    cluster.kill_node(3)
    caller.check_status(200, "getClusterStatus")
    wait_until(lambda: caller.call_operation("removeNode").status == 200)


def test_server_implements_exactly_the_documented_operations(start_cluster):
    cluster = start_cluster(node_count=4, feed_count=2)
    cluster.api.addresses = cluster.api.addresses[:1]
    caller = OperationCaller(cluster.api)
    caller.check_status(404, "queryCut")
    caller.check_status(200, "queryCut", index="open")
    for operation_id, operation in OPERATIONS.items():
        if operation.get("security"):
            caller.check_status(401, operation_id)
        required_headers = {parameter["name"] for parameter in operation["parameters"]
                            if parameter["in"] == "header"}
        is_change = is_admin_change(operation["method"], operation["path"])
        assert required_headers == (make_admin_headers("").keys() if is_change else set())
    for path, item in PATHS.items():
        for method in METHODS - item.keys():
            assert cluster.api.request(method.upper(), re.sub(r"{\w+}", "0", path)).status == 404

    for feed in range(2):
        send_records(cluster.api, feed, make_records(feed, 140_000))
    wait_until(lambda: caller.call_operation("queryCut", index="latest").status == 200)
    check_mutations(caller, cluster)
    # The responses below then have rollups and peaks, whenever the intervals end.
    valid_count = sum(feed["valid_packets"] for feed in cluster.api.get_status()["feeds"])
    wait_for_report(cluster.api, valid_count)
    wait_until(lambda: "peaks_to" in caller.call_operation("getHistory", **{"from": "-1h"}).json)
    for operation_id, operation in OPERATIONS.items():
        if "/jobs/" in operation["path"]:  # test_range_jobs.py checks their other responses.
            caller.check_status(404, operation_id)
        elif operation["method"] == "GET":
            caller.check_status(200, operation_id)
            for parameter in operation["parameters"]:
                context = REQUIRED_COMPANIONS.get(parameter["name"], {})
                values = list_sample_values(parameter)
                if parameter["name"] == "label_version":
                    context = {"group": "members"}
                    values = [caller.call_operation(operation_id, **context).json["label_version"]]
                for value in values:
                    caller.check_status(200, operation_id, **context, **{parameter["name"]: value})
    caller.check_status(200, "followWindows", cursor="17", metrics="none")

    anonymous_caller = OperationCaller(Api(cluster.api.addresses))
    anonymous_caller.check_status(200, "sendBatch", feed=0, first_sequence=140_000)
    wait_for_report(cluster.api, valid_count + 1)
    for operation_id in ("getHistory", "getReport"):  # That packet has no length.
        caller.check_status(400, operation_id, weight="bytes")
    assert caller.succeeded_ids == OPERATIONS.keys() - {"pollJob", "cancelJob"}
    assert caller.call_operation("getOpenApiDocument").body == DOCUMENT_PATH.read_bytes()
