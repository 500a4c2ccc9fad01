openapi: 3.0.3
info:
  title: trafmat HTTP API
  version: 0.5.0
  description: >-
    Exact, anonymized traffic matrices. Every node serves every endpoint. A cut is one range of
    valid packets per feed. Addresses are pseudonyms unless stated otherwise. A cluster without TLS
    listens only on loopback and needs no token, except where an operation requires one.
servers:
  - url: /
security:
  - token: []
  - {}

paths:
  /v1/feeds/{feed}/batches:
    post:
      operationId: sendBatch
      summary: Save a batch exactly once. Needs a credential of this feed.
      description: After 429, 503 or no response, send the same batch again to any node.
      parameters:
        - $ref: "#/components/parameters/feed"
        - {name: first_sequence, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 0}
        - {name: format, in: query, schema: {type: string, enum: [hdr, hdrx], default: hdr}}
      requestBody:
        required: true
        description: >-
          1 to 4,194,304 records of 9 bytes: the real source and destination as little-endian u32,
          and a status that is 0 for a valid packet. With format=hdrx, up to 1,887,436 records of 20
          bytes, which add the length, the protocol and the ports.
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        "409":
          description: The batch is a gap, overlap or conflict, and is not saved.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Error"}}
        "410":
          description: The batch begins in data that retention has deleted, so it cannot be compared. Nothing is appended.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Error"}}
        "200":
          description: The batch is durable.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Acknowledgement"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/query:
    get:
      operationId: queryCut
      summary: The totals and rankings of a cut
      parameters:
        - $ref: "#/components/parameters/cut_level"
        - $ref: "#/components/parameters/index"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/range_from"
        - $ref: "#/components/parameters/range_to"
        - $ref: "#/components/parameters/sequence_end"
        - $ref: "#/components/parameters/feeds"
        - $ref: "#/components/parameters/top"
        - $ref: "#/components/parameters/metrics"
        - name: group
          in: query
          description: A prefix length as in /v1/history, or the name of a label table, which needs the role labels or reveal
          schema: {oneOf: [{type: integer, minimum: 1, maximum: 32}, {$ref: "#/components/schemas/FeedName"}]}
          example: 24
        - $ref: "#/components/parameters/label_version"
        - $ref: "#/components/parameters/sources"
        - $ref: "#/components/parameters/destinations"
        - $ref: "#/components/parameters/exclude_sources"
        - $ref: "#/components/parameters/exclude_destinations"
        - $ref: "#/components/parameters/weight"
      responses:
        "200":
          description: Complete for the stated cut
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/QueryAnswer"}, {$ref: "#/components/schemas/LabelAnswer"}]}
        "202": {$ref: "#/components/responses/JobProgress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: getHistory
      summary: The answers of at=TIME at regular times and the peaks between them, by default for the last 5 minutes
      parameters:
        - name: level
          in: query
          description: Without it, the points have only their steps' peaks.
          schema: {$ref: "#/components/schemas/Level"}
          example: 17
        - name: peaks
          in: query
          description: >-
            The cuts of the peaks. intervals, the default where it applies, are stored for every 5 s of all feeds without
            a filter, with a group of 16, 20, 24 or 32. windows evaluates every window of the level, at most 8,192.
          schema: {type: string, enum: [intervals, windows]}
        - $ref: "#/components/parameters/feeds"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - name: step
          in: query
          description: A duration, for at most 500 intervals. The default is 1/60 of the range.
          schema: {type: string}
          example: 10s
        - {name: top, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 1}}
        - $ref: "#/components/parameters/metrics"
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/sources"
        - $ref: "#/components/parameters/destinations"
        - $ref: "#/components/parameters/exclude_sources"
        - $ref: "#/components/parameters/exclude_destinations"
        - $ref: "#/components/parameters/weight"
      responses:
        "200":
          description: One point per distinct cut
          content:
            application/json: {schema: {$ref: "#/components/schemas/History"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/report:
    get:
      operationId: getReport
      summary: Totals, rates, bounded rankings and peaks of a period of any length, by default the last day
      parameters:
        - $ref: "#/components/parameters/feeds"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - name: step
          in: query
          description: A multiple of 5s, for at most 10,000 steps. Beyond 35 days, a multiple of 5m.
          schema: {type: string}
          example: 5m
        - {name: top, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
        - {name: group, in: query, schema: {type: integer, enum: [16, 20, 24, 32], default: 32}}
        - {name: weight, in: query, schema: {type: string, enum: [packets, bytes], default: packets}}
        - name: compare
          in: query
          description: The offset of an earlier period of the same length. A negative multiple of 5s.
          schema: {type: string}
          example: -1h
      responses:
        "200":
          description: The report of the part of the period that is recorded
          content:
            application/json: {schema: {$ref: "#/components/schemas/Report"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/follow:
    get:
      operationId: followWindows
      summary: Wait for the sealed windows after a cursor
      parameters:
        - $ref: "#/components/parameters/level"
        - $ref: "#/components/parameters/feeds"
        - name: cursor
          in: query
          description: From an earlier response. Without it, the response has only the cursor of from, or of the current time.
          schema: {type: string, pattern: '^\d+(@\d+-\d+(-\d+-\d+)*)?(,\d+:\d+(:\d+)?)*$'}
          example: "17,0:0"
        - $ref: "#/components/parameters/from"
        - {name: wait, in: query, description: "A duration of at most 30s", schema: {type: string, default: 20s}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 256, default: 256}}
        - {name: top, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
        - {name: metrics, in: query, schema: {type: string, enum: [default, all, none], default: default}}
        - $ref: "#/components/parameters/group"
        - $ref: "#/components/parameters/sources"
        - $ref: "#/components/parameters/destinations"
        - $ref: "#/components/parameters/exclude_sources"
        - $ref: "#/components/parameters/exclude_destinations"
        - $ref: "#/components/parameters/weight"
      responses:
        "200":
          description: One answer per window; none if wait has passed
          content:
            application/json: {schema: {$ref: "#/components/schemas/FollowedWindows"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/windows:
    get:
      operationId: listWindows
      summary: The sealed windows that each feed's log holds
      parameters:
        - $ref: "#/components/parameters/level"
        - $ref: "#/components/parameters/feeds"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - name: limit
          in: query
          description: The newest windows to describe per feed, at most 10,240 over all feeds
          schema: {type: integer, default: 10}
        - {name: before, in: query, description: Only indexes below this, schema: {$ref: "#/components/schemas/Count"}, example: 1}
      responses:
        "200":
          description: One entry per feed
          content:
            application/json: {schema: {$ref: "#/components/schemas/WindowList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/drill-down:
    get:
      operationId: getDrillDown
      summary: The traffic of one address or prefix
      parameters:
        - {name: address, in: query, required: true, schema: {$ref: "#/components/schemas/Prefix"}, example: 128.0.0.0/1}
        - $ref: "#/components/parameters/cut_level"
        - $ref: "#/components/parameters/index"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/range_from"
        - $ref: "#/components/parameters/range_to"
        - $ref: "#/components/parameters/sequence_end"
        - $ref: "#/components/parameters/feeds"
        - $ref: "#/components/parameters/top"
        - $ref: "#/components/parameters/weight"
        - name: services
          in: query
          description: Whether to rank services. auto does if the whole cut has them, and true refuses any other cut.
          schema: {type: string, enum: [auto, "true", "false"], default: auto}
      responses:
        "200":
          description: Complete for the stated cut
          content:
            application/json: {schema: {$ref: "#/components/schemas/DrillDown"}}
        "202": {$ref: "#/components/responses/JobProgress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/heat-map:
    get:
      operationId: getHeatMap
      summary: The traffic between the 16 subprefixes of two prefixes of length 0 to 28
      parameters:
        - $ref: "#/components/parameters/cut_level"
        - $ref: "#/components/parameters/index"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/range_from"
        - $ref: "#/components/parameters/range_to"
        - $ref: "#/components/parameters/sequence_end"
        - $ref: "#/components/parameters/feeds"
        - {name: source, in: query, schema: {type: string, default: 0.0.0.0/0}}
        - {name: destination, in: query, schema: {type: string, default: 0.0.0.0/0}}
      responses:
        "200":
          description: Complete for the stated cut
          content:
            application/json: {schema: {$ref: "#/components/schemas/HeatMap"}}
        "202": {$ref: "#/components/responses/JobProgress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/matrix:
    get:
      operationId: getLabelMatrix
      summary: The traffic between pairs of labels. Needs the role labels or reveal.
      parameters:
        - {name: group, in: query, required: true, schema: {$ref: "#/components/schemas/FeedName"}, example: members}
        - $ref: "#/components/parameters/label_version"
        - $ref: "#/components/parameters/cut_level"
        - $ref: "#/components/parameters/index"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/range_from"
        - $ref: "#/components/parameters/range_to"
        - $ref: "#/components/parameters/sequence_end"
        - $ref: "#/components/parameters/feeds"
        - {name: top, in: query, description: Labels per axis, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: "#/components/parameters/weight"
        - $ref: "#/components/parameters/sources"
        - $ref: "#/components/parameters/destinations"
        - $ref: "#/components/parameters/exclude_sources"
        - $ref: "#/components/parameters/exclude_destinations"
      responses:
        "200":
          description: Complete for the stated cut
          content:
            application/json: {schema: {$ref: "#/components/schemas/LabelMatrix"}}
        "202": {$ref: "#/components/responses/JobProgress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/labels:
    get:
      operationId: listLabelTables
      summary: The label tables. Needs no role.
      responses:
        "200":
          description: By name
          content:
            application/json:
              schema:
                type: object
                required: [label_tables]
                properties:
                  label_tables: {type: array, items: {$ref: "#/components/schemas/LabelTable"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/labels/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/FeedName"}, example: members}
      - $ref: "#/components/parameters/if_match"
      - $ref: "#/components/parameters/idempotency_key"
    put:
      operationId: setLabelTable
      summary: Store or replace a table of real prefixes and their labels. Needs the role operator.
      requestBody:
        required: true
        content:
          text/plain: {example: "0.0.0.0/1,Example"}
      responses:
        "200":
          description: Every node uses the table
          content:
            application/json:
              schema:
                type: object
                allOf: [{$ref: "#/components/schemas/LabelTable"}]
                required: [skipped_ipv6_rows, etag]
                properties:
                  skipped_ipv6_rows: {$ref: "#/components/schemas/Count"}
                  columns: {type: string, description: "The columns that were read, from 1, such as prefix=2 label=1"}
                  etag: {type: string}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeLabelTable
      summary: Remove the name of a label table. Needs the role operator.
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}:
    parameters:
      - {name: job, in: path, required: true, example: "0", schema: {type: string}}
    get:
      operationId: pollJob
      summary: Waits up to a second for the result of a long time range, on the node that runs it
      responses:
        "200":
          description: The response to the request that started the job, which for an export has that format's type
          content: {application/json: {}}
        "202": {$ref: "#/components/responses/JobProgress"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelJob
      summary: Cancels a long time range
      responses:
        "200":
          description: The job is cancelled
          content:
            application/json: {schema: {type: object, required: [job], properties: {job: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    get:
      operationId: exportLinks
      summary: The links of a cut, ordered by source and then by destination
      parameters:
        - $ref: "#/components/parameters/cut_level"
        - $ref: "#/components/parameters/index"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/range_from"
        - $ref: "#/components/parameters/range_to"
        - $ref: "#/components/parameters/sequence_end"
        - $ref: "#/components/parameters/feeds"
        - $ref: "#/components/parameters/sources"
        - $ref: "#/components/parameters/destinations"
        - $ref: "#/components/parameters/exclude_sources"
        - $ref: "#/components/parameters/exclude_destinations"
        - name: format
          in: query
          schema: {type: string, enum: [csv, table, json, mtx, grb, links, tar], default: csv}
        - name: byte_order
          in: query
          description: How an address becomes an index in mtx, grb, links and tar
          schema: {type: string, enum: [numeric, swapped], default: numeric}
        - $ref: "#/components/parameters/weight"
      responses:
        "200":
          description: A chunked stream. After a failure it ends without its final chunk.
          headers:
            Trafmat-State: {required: true, schema: {type: string, enum: [sealed, open]}}
            Trafmat-Level: {description: Absent for a time range, schema: {$ref: "#/components/schemas/Level"}}
            Trafmat-From: {description: Only for a time range, schema: {type: string, format: date-time}}
            Trafmat-To: {description: Only for a time range, schema: {type: string, format: date-time}}
            Trafmat-Cut:
              description: FEED:VALID_BEGIN-VALID_END for each window, separated by commas
              required: true
              schema: {type: string}
            Trafmat-Missing-Feeds: {description: Comma-separated; absent if empty, schema: {type: string}}
            Trafmat-Silent-Feeds: {description: Comma-separated; absent if empty, schema: {type: string}}
            Trafmat-Lost-Packets: {description: Absent without loss, schema: {$ref: "#/components/schemas/Count"}}
            Trafmat-Unknown-Losses: {description: Absent without loss, schema: {$ref: "#/components/schemas/Count"}}
            Trafmat-Unobserved-Seconds: {description: Absent if 0, schema: {type: number, minimum: 0}}
            Trafmat-Sampling-Rate: {description: Absent if 1, schema: {$ref: "#/components/schemas/Count"}}
            Trafmat-Packets: {description: Absent for tar, schema: {$ref: "#/components/schemas/Count"}}
            Trafmat-Links: {description: Absent for tar, schema: {$ref: "#/components/schemas/Count"}}
            Trafmat-Key-Fingerprint: {required: true, schema: {type: string}}
            Trafmat-Estimated-Bytes: {required: true, schema: {$ref: "#/components/schemas/Count"}}
          content:
            text/csv: {}
            text/plain: {}
            application/json: {schema: {$ref: "#/components/schemas/JsonExport"}}
            application/octet-stream: {}
            application/x-tar: {}
        "202": {$ref: "#/components/responses/JobProgress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/reveal:
    post:
      operationId: revealPseudonyms
      summary: Map pseudonyms to real addresses. Needs the role reveal, and is audited.
      security: [token: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [pseudonyms], properties: {pseudonyms: {$ref: "#/components/schemas/MappingInput"}}}
            example: {pseudonyms: [135.242.180.132, 135.242.0.0/16]}
      responses:
        "200":
          description: In request order
          content:
            application/json: {schema: {$ref: "#/components/schemas/Mappings"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/anonymize:
    post:
      operationId: anonymizeAddresses
      summary: Map real addresses to pseudonyms. Needs the role reveal, and is audited.
      security: [token: []]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [addresses], properties: {addresses: {$ref: "#/components/schemas/MappingInput"}}}
            example: {addresses: [192.0.2.1]}
      responses:
        "200":
          description: In request order
          content:
            application/json: {schema: {$ref: "#/components/schemas/Mappings"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      operationId: listAuditRecords
      summary: Who revealed what. Needs the role operator, and for the pseudonyms also reveal.
      security: [token: []]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: before, in: query, schema: {$ref: "#/components/schemas/TimeParameter"}, example: now}
      responses:
        "200":
          description: Complete if unreachable_nodes has at most one entry, or none in a cluster of one
          content:
            application/json: {schema: {$ref: "#/components/schemas/AuditList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: getBackupPoint
      summary: For `trafmat backup`, a consistent end of every log. Needs the role operator.
      security: [token: []]
      responses:
        "200":
          description: A BackupManifest of src/protocol/backup.proto, without files
          content: {application/json: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/logs/{log}:
    get:
      operationId: readBackupRecords
      summary: For `trafmat backup`, the first few megabytes of a range of a log. Needs the role operator.
      security: [token: []]
      parameters:
        - {name: log, in: path, required: true, schema: {type: integer}, example: 0}
        - {name: begin, in: query, required: true, schema: {type: integer}, example: 0}
        - {name: end, in: query, required: true, schema: {type: integer}, example: 1}
        - {name: valid_floor, in: query, schema: {type: integer, default: 0}}
      responses:
        "200":
          description: The records of the sequence numbers from begin, with their parts above valid_floor
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/audit:
    get:
      operationId: readBackupAudit
      summary: For `trafmat backup`, all audit records as they are stored. Needs the role operator.
      security: [token: []]
      responses:
        "200":
          description: One record per line
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getClusterStatus
      summary: The nodes and feeds
      responses:
        "200":
          description: A field that could not be obtained is absent.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node:
    get:
      operationId: getNodeStatus
      summary: This node's part of the status
      responses:
        "200":
          description: The node's resources
          content:
            application/json: {schema: {$ref: "#/components/schemas/NodeReport"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ready:
    get:
      operationId: checkReadiness
      summary: Whether every feed accepts batches
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Whether this node has joined the cluster
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics
      responses:
        "200": {description: Prometheus text format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/feeds:
    get:
      operationId: listFeeds
      summary: The feeds and their names. Any credential may read them.
      responses:
        "200":
          description: The feeds, by increasing id
          content:
            application/json: {schema: {$ref: "#/components/schemas/FeedList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin:
    get:
      operationId: getAdminEtag
      summary: The ETag that the next admin change needs. Needs the role operator.
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /v1/feeds/{feed}/name:
    put:
      operationId: nameFeed
      summary: Name or rename a feed. Needs the role operator.
      parameters:
        - $ref: "#/components/parameters/feed"
        - {name: name, in: query, required: true, schema: {$ref: "#/components/schemas/FeedName"}, example: amsterdam}
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/idempotency_key"
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /v1/feeds/{feed}:
    parameters:
      - $ref: "#/components/parameters/feed"
      - $ref: "#/components/parameters/if_match"
      - $ref: "#/components/parameters/idempotency_key"
    put:
      operationId: addFeed
      summary: Add a feed. Needs the role operator.
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: retireFeed
      summary: Retire a feed permanently. Needs the role operator.
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: The addresses of the nodes that have ever joined. Any credential may read them.
      responses:
        "200":
          description: The nodes, as in cluster.json
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [id, http_address, rpc_address]
                      properties:
                        id: {type: integer}
                        http_address: {type: string}
                        rpc_address: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/drain:
    parameters:
      - $ref: "#/components/parameters/node"
      - $ref: "#/components/parameters/if_match"
      - $ref: "#/components/parameters/idempotency_key"
    put:
      operationId: startDrain
      summary: Start moving a node's data and roles to other nodes. Needs the role operator.
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelDrain
      summary: Cancel draining. Needs the role operator.
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}:
    parameters:
      - $ref: "#/components/parameters/node"
      - $ref: "#/components/parameters/if_match"
      - $ref: "#/components/parameters/idempotency_key"
    delete:
      operationId: removeNode
      summary: Remove a drained, stopped node. Needs the role operator.
      parameters:
        - name: confirm_stopped
          in: query
          description: States that the node's process has ended, so that revocations no longer wait for it
          schema: {type: boolean, default: false}
        - name: accept_data_loss
          in: query
          description: Removes the node even if it has the only copies of audit records
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /v1/feature-version/{version}:
    put:
      operationId: raiseFeatureVersion
      summary: Raise the feature version permanently. 409 unless every node supports it. Needs the role operator.
      parameters:
        - {name: version, in: path, required: true, schema: {type: integer}, example: 5}
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/idempotency_key"
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /v1/credentials:
    get:
      operationId: listCredentials
      summary: The credentials. Needs the role operator.
      security: [token: []]
      responses:
        "200":
          description: Without their tokens
          content:
            application/json: {schema: {$ref: "#/components/schemas/CredentialList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/credentials/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}, example: ana}
      - $ref: "#/components/parameters/if_match"
      - $ref: "#/components/parameters/idempotency_key"
    post:
      operationId: addCredential
      summary: Create a credential. Needs the role operator.
      security: [token: []]
      parameters:
        - name: roles
          in: query
          description: Any of analyst, labels, reveal and operator, separated by commas
          schema: {type: string}
          example: analyst,reveal
        - {name: feeds, in: query, description: The feeds that it may write, schema: {type: string}, example: 0-3}
      requestBody:
        description: The token, as 48 random hexadecimal digits. Without it, the node chooses one, and a repeat gets 409. A revoked token gets 409.
        content:
          text/plain: {schema: {type: string, pattern: "^[0-9a-fA-F]{48}$"}}
      responses:
        "200":
          description: The token cannot be obtained again.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeCredential
      summary: Revoke another credential. Needs the role operator.
      security: [token: []]
      responses:
        "200": {$ref: "#/components/responses/AdminEtag"}
        default: {$ref: "#/components/responses/Error"}
  /:
    get:
      operationId: getConsolePage
      security: []
      responses:
        "200": {description: The web console, content: {text/html: {}}}
  /console.js:
    get:
      operationId: getConsoleScript
      security: []
      responses:
        "200": {description: The console's script, content: {text/javascript: {}}}
  /console.css:
    get:
      operationId: getConsoleStyleSheet
      security: []
      responses:
        "200": {description: The console's style sheet, content: {text/css: {}}}
  /icon.svg:
    get:
      operationId: getConsoleIcon
      security: []
      responses:
        "200": {description: The console's icon, content: {image/svg+xml: {}}}
  /openapi.yaml:
    get:
      operationId: getOpenApiDocument
      security: []
      responses:
        "200": {description: This document, content: {application/yaml: {}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Needs the role analyst unless the operation names another.}

  parameters:
    feed: {name: feed, in: path, required: true, schema: {oneOf: [{$ref: "#/components/schemas/Id"}, {$ref: "#/components/schemas/FeedName"}]}, example: 0}
    node: {name: node, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}, example: 3}
    if_match:
      name: If-Match
      in: header
      required: true
      description: The ETag of GET /v1/admin. If another change has replaced it, the status is 412.
      schema: {type: string}
    idempotency_key:
      name: Idempotency-Key
      in: header
      required: true
      description: A random request id. A repeat with the same two headers does not apply the change again.
      schema: {type: string}
    level: {name: level, in: query, required: true, schema: {$ref: "#/components/schemas/Level"}, example: 17}
    cut_level:
      name: level
      in: query
      description: Required unless from selects a time range
      schema: {$ref: "#/components/schemas/Level"}
      example: 17
    range_from:
      name: from
      in: query
      description: Selects the frames that were accepted at or after this time. Excludes level, index and at.
      schema: {$ref: "#/components/schemas/TimeParameter"}
      example: -1h
    range_to:
      name: to
      in: query
      description: The end of the time range, which it excludes. Requires from.
      schema: {$ref: "#/components/schemas/TimeParameter"}
      example: now
    index:
      name: index
      in: query
      description: A window index, one index per feed separated by commas, latest or open. Excludes at.
      schema: {type: string, pattern: '^(latest|open|\d+(,\d+)*)$'}
      example: "0"
    at:
      name: at
      in: query
      description: Selects each feed's newest sealed window at this time. The default selector is at=now.
      schema: {$ref: "#/components/schemas/TimeParameter"}
      example: now
    sequence_end:
      name: sequence_end
      in: query
      description: With a time range, FEED:SEQUENCE pairs from the windows of an open answer, which omit the packets that have joined it since
      schema: {type: string, pattern: '^\d+:\d+(,\d+:\d+)*$'}
      example: "0:0,1:0"
    from: {name: from, in: query, schema: {$ref: "#/components/schemas/TimeParameter"}, example: -1h}
    to: {name: to, in: query, schema: {$ref: "#/components/schemas/TimeParameter"}, example: now}
    feeds:
      name: feeds
      in: query
      description: Ids, ranges of ids and names separated by commas, or all
      schema: {type: string, default: all}
      example: 0-1
    top:
      name: top
      in: query
      description: The length of each ranking
      schema: {type: integer, minimum: 1, maximum: 10000, default: 10}
    weight:
      name: weight
      in: query
      description: bytes ranks addresses by their bytes, or adds bytes to an export. A cut that has packets without lengths gets 400.
      schema: {type: string, enum: [packets, bytes], default: packets}
    metrics:
      name: metrics
      in: query
      description: all adds unique_sources and unique_destinations.
      schema: {type: string, enum: [default, all], default: default}
    group:
      name: group
      in: query
      description: >-
        Ranks prefixes of this length, each written in CIDR notation. Below 32, top_source_links
        and top_destination_links replace top_fan_out and top_fan_in.
      schema: {type: integer, minimum: 1, maximum: 32, default: 32}
    label_version:
      name: label_version
      in: query
      description: That of an earlier answer by label. The default is the current table.
      schema: {type: string}
    sources: {name: sources, in: query, schema: {$ref: "#/components/schemas/PrefixList"}, example: 128.0.0.0/1}
    destinations: {name: destinations, in: query, schema: {$ref: "#/components/schemas/PrefixList"}, example: 128.0.0.0/1}
    exclude_sources: {name: exclude_sources, in: query, schema: {$ref: "#/components/schemas/PrefixList"}, example: 12.0.3.77}
    exclude_destinations: {name: exclude_destinations, in: query, schema: {$ref: "#/components/schemas/PrefixList"}, example: 12.0.3.77}

  responses:
    AdminEtag:
      description: The admin ETag. For a change, which is then durable, it is the one that the change has set.
      headers:
        ETag: {required: true, schema: {type: string}}
      content:
        application/json:
          schema: {type: object, required: [etag], properties: {etag: {type: string}}}
    JobProgress:
      description: 'A long time range is running. Only a request with "Prefer: respond-async" starts such a job.'
      headers:
        Location: {required: true, schema: {type: string}}
      content:
        application/json:
          schema:
            type: object
            required: [job, valid_packets, loaded_packets]
            properties: {job: {type: string}, valid_packets: {type: integer}, loaded_packets: {type: integer}}
    Probe:
      description: The condition holds. Otherwise the status is 503.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}
    Error:
      description: A refusal with the status 400, 401, 403, 404, 409, 410, 412, 413, 428, 429, 500 or 503
      headers:
        Retry-After: {description: Present with 429 and 503, schema: {$ref: "#/components/schemas/Count"}}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Error"}}

  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Id: {type: integer, minimum: 0, maximum: 1023, description: The number of a feed or a node}
    IdList: {type: array, items: {$ref: "#/components/schemas/Id"}}
    Level: {type: integer, minimum: 17, maximum: 27, description: A window holds 2^level valid packets.}
    Address: {type: string, format: ipv4}
    Prefix: {type: string, pattern: '^\d+(\.\d+){3}(/\d+)?$', description: An address or a CIDR prefix}
    PrefixList: {type: string, description: Up to 256 addresses or CIDR prefixes separated by commas}
    TimeParameter: {type: string, description: "now, RFC 3339, or relative such as -90s, -1h or -7d"}
    Problem: {type: string, nullable: true, description: Null if there is none}
    MappingInput: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Prefix"}}
    Ranking: {type: array, description: By decreasing value and then by address, items: {$ref: "#/components/schemas/RankedAddress"}}
    Grid:
      description: Rows are sources and columns are destinations, both in increasing order.
      type: array
      minItems: 16
      maxItems: 16
      items: {type: array, minItems: 16, maxItems: 16, items: {$ref: "#/components/schemas/Count"}}
    ErrorCode:
      type: string
      enum: [invalid_argument, unauthenticated, permission_denied, not_found, not_sealed, gap, overlap, conflict,
             expired, too_large, overloaded, internal, data_loss, unavailable, timeout, not_leader,
             disk_full, corrupt, io_error, precondition_failed, precondition_required]
    Error:
      type: object
      required: [error, message]
      properties:
        error: {$ref: "#/components/schemas/ErrorCode"}
        message: {type: string}
        next_sequence: {$ref: "#/components/schemas/Count"}
    Acknowledgement:
      type: object
      required: [next_sequence, duplicate]
      properties:
        next_sequence: {$ref: "#/components/schemas/Count"}
        duplicate: {type: boolean}
    Quality:
      type: object
      description: >
        In every window that was stored after release 0.1.0, and in a cut that has loss or sampling.
      properties:
        lost_packets: {type: integer, format: int64, minimum: 0, nullable: true, description: Known loss in the unit of valid_packets. Null in a cut of mixed sampling rates.}
        unknown_losses: {type: integer, format: int64, minimum: 0, description: Further losses whose size is unknown.}
        sampling_rate: {type: integer, minimum: 1, nullable: true, description: Packets on the wire per counted packet. Null if that varies.}
        unobserved_seconds: {type: number, minimum: 0, description: "Time that no continuous input covered, summed over the feeds. Absent in windows of releases up to 0.3.0."}
        skipped_by_reason:
          type: object
          nullable: true
          description: >-
            The packets that are in no matrix, in the unit of valid_packets, for each reason that has any. Absent if there are none,
            and in windows of releases up to 0.3.0. Null in a cut of mixed sampling rates.
          properties:
            not_ip: {$ref: "#/components/schemas/Count"}
            ipv6: {$ref: "#/components/schemas/Count"}
            truncated: {$ref: "#/components/schemas/Count"}
            malformed: {$ref: "#/components/schemas/Count"}
            unsupported_encapsulation: {$ref: "#/components/schemas/Count"}
            other: {$ref: "#/components/schemas/Count"}
            unknown: {type: integer, format: int64, minimum: 0, description: In windows that have packets of a release up to 0.3.0}
    Window:
      type: object
      allOf: [{$ref: "#/components/schemas/Quality"}]
      description: In a time range, it has no index and its ends are frame boundaries.
      required: [feed, valid_begin, valid_end, sequence_begin, sequence_end, time_begin, time_end]
      properties:
        feed: {$ref: "#/components/schemas/Id"}
        index: {$ref: "#/components/schemas/Count"}
        valid_begin: {$ref: "#/components/schemas/Count"}
        valid_end: {$ref: "#/components/schemas/Count"}
        sequence_begin: {$ref: "#/components/schemas/Count"}
        sequence_end: {$ref: "#/components/schemas/Count"}
        time_begin: {type: string, format: date-time, nullable: true}
        time_end: {type: string, format: date-time, nullable: true}
    Cut:
      type: object
      allOf: [{$ref: "#/components/schemas/Quality"}]
      description: Has either level, or from and to.
      required: [state, windows]
      properties:
        state: {type: string, enum: [sealed, open]}
        level: {$ref: "#/components/schemas/Level"}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        windows: {type: array, items: {$ref: "#/components/schemas/Window"}}
        silent_feeds: {$ref: "#/components/schemas/IdList"}
        missing_feeds: {$ref: "#/components/schemas/IdList"}
    RankedAddress:
      type: object
      required: [address, value]
      properties:
        address: {$ref: "#/components/schemas/Prefix"}
        value: {$ref: "#/components/schemas/Count"}
    QueryAnswer:
      type: object
      allOf: [{$ref: "#/components/schemas/Cut"}]
      required: [valid_packets, unique_links, max_link_packets, top_sources, top_destinations]
      properties:
        valid_packets: {type: integer, format: int64, minimum: 0, nullable: true, description: Null if sampling_rate is.}
        represented_packets: {type: integer, format: int64, minimum: 0, description: valid_packets times a sampling_rate above 1.}
        valid_bytes: {type: integer, format: int64, minimum: 0, nullable: true, description: With weight=bytes. Null if sampling_rate is.}
        represented_bytes: {$ref: "#/components/schemas/Count"}
        unique_links: {$ref: "#/components/schemas/Count"}
        max_link_packets: {type: integer, format: int64, minimum: 0, nullable: true, description: Null if sampling_rate is.}
        unique_sources: {$ref: "#/components/schemas/Count"}
        unique_destinations: {$ref: "#/components/schemas/Count"}
        top_sources: {$ref: "#/components/schemas/Ranking"}
        top_destinations: {$ref: "#/components/schemas/Ranking"}
        top_fan_out: {$ref: "#/components/schemas/Ranking"}
        top_fan_in: {$ref: "#/components/schemas/Ranking"}
        top_source_links: {$ref: "#/components/schemas/Ranking"}
        top_destination_links: {$ref: "#/components/schemas/Ranking"}
    LabelRanking:
      type: array
      items:
        type: object
        required: [label, value]
        properties: {label: {type: string}, value: {$ref: "#/components/schemas/Count"}}
    LabelAnswer:
      type: object
      allOf: [{$ref: "#/components/schemas/Cut"}]
      required: [group, label_version, valid_packets, unique_links, max_link_packets, top_sources, top_destinations]
      properties:
        group: {type: string}
        label_version: {type: string}
        valid_packets: {type: integer, format: int64, nullable: true, description: Null if sampling_rate is.}
        valid_bytes: {type: integer, format: int64, nullable: true}
        represented_packets: {$ref: "#/components/schemas/Count"}
        represented_bytes: {$ref: "#/components/schemas/Count"}
        unique_links: {$ref: "#/components/schemas/Count"}
        max_link_packets: {type: integer, format: int64, nullable: true}
        unique_sources: {$ref: "#/components/schemas/Count"}
        unique_destinations: {$ref: "#/components/schemas/Count"}
        top_sources: {$ref: "#/components/schemas/LabelRanking"}
        top_destinations: {$ref: "#/components/schemas/LabelRanking"}
        top_source_links: {$ref: "#/components/schemas/LabelRanking"}
        top_destination_links: {$ref: "#/components/schemas/LabelRanking"}
    LabelMatrix:
      type: object
      allOf: [{$ref: "#/components/schemas/Cut"}]
      required: [group, label_version, sources, destinations, pairs]
      properties:
        group: {type: string}
        label_version: {type: string}
        sources: {type: array, items: {type: string}}
        destinations: {type: array, items: {type: string}}
        pairs:
          type: array
          items:
            type: object
            required: [source, destination, packets, bytes, links]
            properties:
              source: {type: string, nullable: true, description: Null for the labels that sources omits}
              destination: {type: string, nullable: true}
              packets: {$ref: "#/components/schemas/Count"}
              bytes: {type: integer, format: int64, nullable: true, description: Null if a packet of the cut has no length}
              links: {$ref: "#/components/schemas/Count"}
    LabelTable:
      type: object
      required: [name, label_version, prefixes, labels]
      properties:
        name: {type: string}
        label_version: {type: string}
        prefixes: {$ref: "#/components/schemas/Count"}
        labels: {$ref: "#/components/schemas/Count"}
    Peak:
      type: object
      nullable: true
      required: [value, from, to]
      properties:
        address: {$ref: "#/components/schemas/Prefix"}
        value: {$ref: "#/components/schemas/Count"}
        sampling_rate: {type: integer, minimum: 2}
        mixed_rates: {type: boolean, description: The value counts the represented packets of feeds with different sampling rates}
        max_error: {type: integer, format: int64, description: By which the peak of a prefix or of bytes can be higher}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        feed: {$ref: "#/components/schemas/Id"}
        index: {$ref: "#/components/schemas/Count"}
    Step:
      type: object
      required: [from, to, peak_cuts, skipped_peak_cuts, peaks]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        skipped_windows: {type: integer, format: int64, description: Sealed during the step but not in the point's own cut}
        peak_cuts: {type: integer, format: int64, description: The intervals or windows that peaks covers}
        skipped_peak_cuts: {type: integer, format: int64, description: Those that it omits}
        peaks: {$ref: "#/components/schemas/Peaks"}
    Peaks:
      type: object
      nullable: true
      properties:
        valid_packets: {$ref: "#/components/schemas/Peak"}
        unique_links: {$ref: "#/components/schemas/Peak"}
        max_link_packets: {$ref: "#/components/schemas/Peak"}
        max_source_packets: {$ref: "#/components/schemas/Peak"}
        max_destination_packets: {$ref: "#/components/schemas/Peak"}
        valid_bytes: {$ref: "#/components/schemas/Peak"}
        max_source_bytes: {$ref: "#/components/schemas/Peak"}
        max_destination_bytes: {$ref: "#/components/schemas/Peak"}
        max_fan_out: {$ref: "#/components/schemas/Peak"}
        max_fan_in: {$ref: "#/components/schemas/Peak"}
        max_source_links: {$ref: "#/components/schemas/Peak"}
        max_destination_links: {$ref: "#/components/schemas/Peak"}
    StepPoint:
      type: object
      required: [time, step]
      properties:
        time: {type: string, format: date-time}
        step: {$ref: "#/components/schemas/Step"}
    HistoryPoint:
      type: object
      allOf: [{$ref: "#/components/schemas/QueryAnswer"}, {$ref: "#/components/schemas/StepPoint"}]
      required: [time]
      properties: {}
    ExpiredPoint:
      type: object
      allOf: [{$ref: "#/components/schemas/StepPoint"}]
      required: [error]
      properties:
        error: {type: string, enum: [expired, not_sealed]}
    History:
      type: object
      required: [points]
      properties:
        level: {$ref: "#/components/schemas/Level"}
        peaks_from: {type: string, format: date-time, description: The start of the oldest stored interval}
        peaks_to: {type: string, format: date-time, description: The end of the newest stored interval}
        points:
          type: array
          items:
            anyOf:
              - $ref: "#/components/schemas/HistoryPoint"
              - $ref: "#/components/schemas/ExpiredPoint"
              - $ref: "#/components/schemas/StepPoint"
    Period:
      type: object
      required: [from, to]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
    BoundedRanking:
      type: array
      description: By decreasing value and then by address
      items:
        type: object
        required: [address, value, max_error]
        properties:
          address: {$ref: "#/components/schemas/Prefix"}
          value: {type: integer, format: int64, description: A lower bound of the packets or bytes or of the size of their change}
          max_error: {type: integer, format: int64, description: By which the true value can be higher}
          current: {type: integer, format: int64, description: In a change. A lower bound}
          previous: {type: integer, format: int64, description: In a change. A lower bound}
    ReportStep:
      type: object
      allOf: [{$ref: "#/components/schemas/Period"}]
      required: [valid_packets, packets_per_second]
      properties:
        valid_packets: {$ref: "#/components/schemas/Count"}
        packets_per_second: {type: number}
        valid_bytes: {$ref: "#/components/schemas/Count"}
        bits_per_second: {type: number}
    ReportPeriod:
      type: object
      allOf: [{$ref: "#/components/schemas/ReportStep"}, {$ref: "#/components/schemas/Quality"}]
      required: [skipped_seconds, unranked_packets, lost_periods, pending_feeds, is_exact]
      properties:
        represented_packets: {$ref: "#/components/schemas/Count"}
        represented_bytes: {$ref: "#/components/schemas/Count"}
        skipped_seconds: {type: number, description: Of the intervals that the peaks and rankings omit}
        unranked_packets: {type: integer, format: int64, description: Their packets. Every max_error includes them}
        lost_periods:
          type: array
          description: In these, packets may be missing, or counted although a recovery discarded them.
          items: {$ref: "#/components/schemas/Period"}
        pending_feeds: {$ref: "#/components/schemas/IdList"}
        is_exact: {type: object, description: By the name of each ranking, additionalProperties: {type: boolean}}
    Report:
      type: object
      allOf: [{$ref: "#/components/schemas/ReportPeriod"}]
      required: [p95_packets_per_second, top_sources, top_destinations, peaks, feeds, steps]
      properties:
        mixed_rates: {type: boolean, description: Counts outside feeds are then of represented packets}
        weight: {type: string, enum: [bytes], description: The fields of bytes and bits are present only with it}
        p95_bits_per_second: {type: number, nullable: true}
        p95_packets_per_second: {type: number, nullable: true, description: Over the whole 5-minute periods. Null if there is none}
        top_sources: {$ref: "#/components/schemas/BoundedRanking"}
        top_destinations: {$ref: "#/components/schemas/BoundedRanking"}
        peaks: {$ref: "#/components/schemas/Peaks"}
        compare:
          type: object
          allOf: [{$ref: "#/components/schemas/ReportPeriod"}]
          required: [is_covered, rising_sources, rising_destinations, falling_sources, falling_destinations]
          properties:
            is_covered: {type: boolean, description: Whether all of the earlier period is recorded}
            rising_sources: {$ref: "#/components/schemas/BoundedRanking"}
            rising_destinations: {$ref: "#/components/schemas/BoundedRanking"}
            falling_sources: {$ref: "#/components/schemas/BoundedRanking"}
            falling_destinations: {$ref: "#/components/schemas/BoundedRanking"}
        feeds:
          type: array
          items:
            type: object
            allOf: [{$ref: "#/components/schemas/Quality"}]
            required: [feed, valid_packets]
            properties:
              feed: {$ref: "#/components/schemas/Id"}
              valid_packets: {$ref: "#/components/schemas/Count"}
              represented_packets: {$ref: "#/components/schemas/Count"}
              valid_bytes: {$ref: "#/components/schemas/Count"}
              represented_bytes: {$ref: "#/components/schemas/Count"}
        steps: {type: array, items: {$ref: "#/components/schemas/ReportStep"}}
    FollowedAnswer:
      type: object
      allOf: [{$ref: "#/components/schemas/QueryAnswer"}]
      required: [cursor]
      properties:
        cursor: {type: string, description: Resumes after this window}
    FollowedCut:
      type: object
      description: For metrics=none
      allOf: [{$ref: "#/components/schemas/Cut"}]
      required: [cursor]
      properties:
        cursor: {type: string}
    FollowedWindows:
      type: object
      required: [level, cursor, answers]
      properties:
        level: {$ref: "#/components/schemas/Level"}
        cursor: {type: string, description: For the next request}
        answers:
          type: array
          items: {anyOf: [{$ref: "#/components/schemas/FollowedAnswer"}, {$ref: "#/components/schemas/FollowedCut"}]}
    FeedWindows:
      type: object
      required: [feed, retired, index_begin, index_end, windows]
      properties:
        feed: {$ref: "#/components/schemas/Id"}
        retired: {type: boolean}
        index_begin: {$ref: "#/components/schemas/Count"}
        index_end: {$ref: "#/components/schemas/Count"}
        windows: {type: array, items: {$ref: "#/components/schemas/Window"}}
    WindowList:
      type: object
      required: [level, feeds]
      properties:
        level: {$ref: "#/components/schemas/Level"}
        feeds: {type: array, items: {$ref: "#/components/schemas/FeedWindows"}}
    Traffic:
      type: object
      required: [sent_packets, sent_links, received_packets, received_links]
      properties:
        sent_packets: {$ref: "#/components/schemas/Count"}
        sent_links: {$ref: "#/components/schemas/Count"}
        received_packets: {$ref: "#/components/schemas/Count"}
        received_links: {$ref: "#/components/schemas/Count"}
    FeedTraffic:
      type: object
      allOf: [{$ref: "#/components/schemas/Traffic"}]
      required: [feed]
      properties:
        feed: {$ref: "#/components/schemas/Id"}
    Port:
      description: Null in a later fragment, for a protocol without ports, and if the capture ends before them
      oneOf: [{type: integer, nullable: true, minimum: 0, maximum: 32767}, {type: string, enum: [32768-65535]}]
    Services:
      type: array
      items:
        type: object
        required: [protocol, source_port, destination_port, packets, bytes]
        properties:
          protocol: {type: integer, minimum: 0, maximum: 255}
          source_port: {$ref: "#/components/schemas/Port"}
          destination_port: {$ref: "#/components/schemas/Port"}
          packets: {$ref: "#/components/schemas/Count"}
          bytes: {$ref: "#/components/schemas/Count"}
    DrillDown:
      type: object
      allOf: [{$ref: "#/components/schemas/Cut"}, {$ref: "#/components/schemas/Traffic"}]
      required: [address, fan_out, fan_in, top_destinations, top_sources, feeds]
      properties:
        address: {$ref: "#/components/schemas/Prefix"}
        weight: {type: string, enum: [bytes], description: The unit of top_destinations and top_sources if it is not packets}
        sent_bytes: {$ref: "#/components/schemas/Count"}
        received_bytes: {$ref: "#/components/schemas/Count"}
        top_services:
          type: object
          required: [sent, received]
          properties:
            sent: {$ref: "#/components/schemas/Services"}
            received: {$ref: "#/components/schemas/Services"}
        fan_out: {$ref: "#/components/schemas/Count"}
        fan_in: {$ref: "#/components/schemas/Count"}
        top_destinations: {$ref: "#/components/schemas/Ranking"}
        top_sources: {$ref: "#/components/schemas/Ranking"}
        feeds: {type: array, items: {$ref: "#/components/schemas/FeedTraffic"}}
    HeatMap:
      type: object
      allOf: [{$ref: "#/components/schemas/Cut"}]
      required: [source, destination, packets, links]
      properties:
        source: {$ref: "#/components/schemas/Prefix"}
        destination: {$ref: "#/components/schemas/Prefix"}
        packets: {$ref: "#/components/schemas/Grid"}
        links: {$ref: "#/components/schemas/Grid"}
    Link:
      type: object
      required: [source, destination, packets]
      properties:
        source: {$ref: "#/components/schemas/Address"}
        destination: {$ref: "#/components/schemas/Address"}
        packets: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
    JsonExport:
      type: object
      allOf: [{$ref: "#/components/schemas/Cut"}]
      required: [valid_packets, unique_links, links]
      properties:
        valid_packets: {$ref: "#/components/schemas/Count"}
        unique_links: {$ref: "#/components/schemas/Count"}
        valid_bytes: {$ref: "#/components/schemas/Count"}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
    Mapping:
      type: object
      required: [pseudonym, address]
      properties:
        pseudonym: {$ref: "#/components/schemas/Prefix"}
        address: {$ref: "#/components/schemas/Prefix"}
    Mappings:
      type: object
      required: [mappings]
      properties:
        mappings: {type: array, items: {$ref: "#/components/schemas/Mapping"}}
    AuditRecord:
      type: object
      required: [version, time, node, sequence, credential, operation]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        time: {type: string, format: date-time}
        node: {$ref: "#/components/schemas/Id"}
        sequence: {$ref: "#/components/schemas/Count"}
        credential: {type: string}
        operation: {type: string, enum: [reveal, anonymize]}
        pseudonyms: {type: array, items: {$ref: "#/components/schemas/Prefix"}, description: Only with the role reveal}
        pseudonym_count: {type: integer, minimum: 1, description: Only without the role reveal}
    AuditList:
      type: object
      required: [records, unreachable_nodes]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
        unreachable_nodes: {$ref: "#/components/schemas/IdList"}
    Credential:
      type: object
      required: [name, roles, feeds]
      properties:
        name: {type: string}
        roles: {type: array, items: {type: string, enum: [analyst, labels, reveal, operator]}}
        feeds: {$ref: "#/components/schemas/IdList"}
    FeedName: {type: string, pattern: '^[A-Za-z][A-Za-z0-9._-]{0,63}$'}
    FeedList:
      type: object
      required: [feeds]
      properties:
        feeds:
          type: array
          items:
            type: object
            required: [feed, retired]
            properties:
              feed: {$ref: "#/components/schemas/Id"}
              retired: {type: boolean}
              name: {$ref: "#/components/schemas/FeedName"}
              former_names: {type: array, items: {$ref: "#/components/schemas/FeedName"}}
    CredentialList:
      type: object
      required: [credentials]
      properties:
        credentials: {type: array, items: {$ref: "#/components/schemas/Credential"}}
    Token:
      type: object
      required: [token, etag]
      properties:
        etag: {type: string}
        token: {type: string}
    NodeReport:
      type: object
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        version: {type: string}
        problem: {$ref: "#/components/schemas/Problem"}
        etcd_reachable: {type: boolean}
        cpu_seconds: {type: number}
        system_cpu_seconds: {type: number}
        ingest_cpu_seconds: {type: number}
        seal_cpu_seconds: {type: number}
        query_cpu_seconds: {type: number}
        ingest_delay_seconds: {type: number}
        seal_delay_seconds: {type: number}
        query_delay_seconds: {type: number}
        threads: {$ref: "#/components/schemas/Count"}
        peer_connections: {$ref: "#/components/schemas/Count"}
        resident_bytes: {$ref: "#/components/schemas/Count"}
        peak_resident_bytes: {$ref: "#/components/schemas/Count"}
        memory_used_bytes: {$ref: "#/components/schemas/Count"}
        memory_limit_bytes: {$ref: "#/components/schemas/Count"}
        memory_budget_bytes: {$ref: "#/components/schemas/Count"}
        disk_used_bytes: {$ref: "#/components/schemas/Count"}
        disk_available_bytes: {$ref: "#/components/schemas/Count"}
        disk_usable_bytes: {$ref: "#/components/schemas/Count"}
        disk_written_bytes: {$ref: "#/components/schemas/Count"}
        disk_full: {type: boolean}
        disk_writable: {type: boolean}
        segments: {$ref: "#/components/schemas/Count"}
        corrupt_segments: {$ref: "#/components/schemas/Count"}
        parts: {$ref: "#/components/schemas/Count"}
        part_bytes: {$ref: "#/components/schemas/Count"}
        corrupt_parts: {$ref: "#/components/schemas/Count"}
        compacted_bytes: {$ref: "#/components/schemas/Count"}
        scrubbed_bytes: {$ref: "#/components/schemas/Count"}
        tiles: {$ref: "#/components/schemas/Count"}
        tile_memory_bytes: {$ref: "#/components/schemas/Count"}
        tile_spilled_bytes: {$ref: "#/components/schemas/Count"}
        rebuilding_tiles: {type: boolean}
        standby_current: {type: boolean, description: It has the layers of the tiles for which it is the standby.}
        running_evaluations: {$ref: "#/components/schemas/Count"}
        queued_evaluations: {$ref: "#/components/schemas/Count"}
        certificate_remaining_seconds: {type: integer}
        audit_copies_pending: {type: boolean}
        disk_repair_pending: {type: boolean}
        feed_lag_seconds: {type: object, additionalProperties: {type: number}}
    NodeStatus:
      type: object
      allOf: [{$ref: "#/components/schemas/NodeReport"}]
      required: [http_address, zone, state, safe_to_stop, weight, capacity_percent]
      properties:
        http_address: {type: string}
        zone: {type: string, description: Empty until the node first joins.}
        state: {type: string, enum: [up, down, draining, drained]}
        safe_to_stop: {type: boolean}
        weight: {type: number}
        capacity_percent: {type: integer, description: Scales the weight by the observed load.}
        min_feature_version: {type: integer}
        max_feature_version: {type: integer}
    LogStatus:
      type: object
      required: [leader, problem]
      properties:
        leader: {type: integer, nullable: true}
        problem: {$ref: "#/components/schemas/Problem"}
        epoch: {$ref: "#/components/schemas/Count"}
        replicas: {$ref: "#/components/schemas/IdList"}
        pending_bytes: {$ref: "#/components/schemas/Count"}
        stored_bytes: {$ref: "#/components/schemas/Count"}
        segments: {$ref: "#/components/schemas/Count"}
        degraded_segments: {$ref: "#/components/schemas/Count"}
        unavailable_segments: {$ref: "#/components/schemas/Count"}
        repair_pending_bytes: {$ref: "#/components/schemas/Count"}
        repaired_bytes: {$ref: "#/components/schemas/Count"}
    FeedStatus:
      type: object
      allOf: [{$ref: "#/components/schemas/LogStatus"}]
      required: [feed, state, retired]
      properties:
        feed: {$ref: "#/components/schemas/Id"}
        name: {$ref: "#/components/schemas/FeedName"}
        former_names: {type: array, items: {$ref: "#/components/schemas/FeedName"}}
        state: {type: string, enum: [active, silent, unavailable, retired]}
        retired: {type: boolean}
        next_sequence: {$ref: "#/components/schemas/Count"}
        seen_packets: {$ref: "#/components/schemas/Count"}
        valid_packets: {$ref: "#/components/schemas/Count"}
        skipped_packets: {$ref: "#/components/schemas/Count"}
        lost_packets: {$ref: "#/components/schemas/Count"}
        unknown_losses: {$ref: "#/components/schemas/Count"}
        unobserved_seconds: {type: number, minimum: 0}
        sampling_rate: {$ref: "#/components/schemas/Count"}
        skipped_by_reason: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        retention_floor: {$ref: "#/components/schemas/Count"}
        lost_ranges:
          type: array
          items:
            type: object
            required: [valid_begin, valid_end]
            properties:
              valid_begin: {$ref: "#/components/schemas/Count"}
              valid_end: {$ref: "#/components/schemas/Count"}
        last_acknowledged: {type: string, format: date-time}
        idle_seconds: {type: number}
        lag_seconds: {type: number}
    ClusterStatus:
      type: object
      required: [cluster_id, healthy, degraded_segments, repair_pending_bytes, publisher, nodes, feeds]
      properties:
        cluster_id: {type: string}
        healthy: {type: boolean}
        feature_version: {type: integer}
        max_feature_version: {type: integer, description: The highest that every node supports.}
        degraded_segments: {$ref: "#/components/schemas/Count"}
        repair_pending_bytes: {$ref: "#/components/schemas/Count"}
        unreported_logs: {type: integer, description: Logs whose leaders did not answer. Each counts as one degraded segment.}
        warnings: {type: array, items: {type: string}}
        fault_tolerance:
          type: object
          description: What the healthy cluster can lose at once without an operator.
          required: [nodes, zones, limits]
          properties:
            nodes: {type: integer}
            zones: {type: integer}
            limits: {type: array, items: {type: string}}
        etcd:
          type: array
          items:
            type: object
            required: [etcd_address, problem]
            properties:
              etcd_address: {type: string}
              problem: {$ref: "#/components/schemas/Problem"}
              version: {type: string}
              database_bytes: {$ref: "#/components/schemas/Count"}
              certificate_remaining_seconds: {type: integer}
        publisher: {$ref: "#/components/schemas/LogStatus"}
        rollups: {$ref: "#/components/schemas/LogStatus"}
        labels: {$ref: "#/components/schemas/LogStatus"}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        feeds: {type: array, items: {$ref: "#/components/schemas/FeedStatus"}}
