openapi: 3.1.0
info:
  title: Fencepost
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Fenced locks and ordered, exactly-once updates across many databases. Any node answers for any entity.

    **Every write ends as saved, refused or unknown.** It is unknown after a 504, a lost connection, or any answer that is not a node's.
    Send the same request again, to any node, to find out; a patch or a deletion only if it has an `Idempotency-Key`. From then on only a 200, 409,
    412 or `BACKLOG_FULL` settles it. Any other refusal speaks for that one copy.

    Every path answers 403 `FORBIDDEN` to a page of another origin, and to a `Host` that is not an IP address or one of the node's names.

    Whatever answers `GET` also answers `HEAD`. Another method gets 405 `METHOD_NOT_ALLOWED` with an `Allow` header, and another path
    gets 404 `UNKNOWN_PATH`. Later versions may add fields to answers, but a node refuses a request with a field that it does not know.
    Under `/v1/entities` it also refuses an unknown query parameter, and a condition that it would not check.
servers:
  - url: http://127.0.0.1:7400
paths:
  /v1/entities:
    get:
      operationId: list
      summary: List the entities that have a part which the caller may read, in no useful order.
      description: One that has such a part all along is listed exactly once. A page may be short or empty, so go on until `next` is null.
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [entities, next]
                properties:
                  entities:
                    type: array
                    items: { type: object, required: [key, version], properties: { key: { type: string }, version: { $ref: "#/components/schemas/Version" } } }
                  next: { type: [string, "null"] }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/entities/{key}:
    parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/AllowUnknownParts", $ref: "#/components/parameters/Actor"]
    get:
      operationId: get
      summary: Read the latest acknowledged record. It waits for no lock.
      parameters:
        - { name: only, in: query, explode: false, allowEmptyValue: true, schema: { $ref: "#/components/schemas/Only" } }
      responses:
        "200": { $ref: "#/components/responses/Record" }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
    patch:
      operationId: patch
      summary: Have the leader carry out operations, all or none. The answer has the changed parts.
      parameters:
        - name: Idempotency-Key
          in: header
          description: Makes the patch take effect once. A key also keeps a 409, a 412 or `BACKLOG_FULL`, so after those use a new one. Keys that begin with `write-id:` are for libraries, as docs/http-api.md describes.
          schema: { type: string, minLength: 1, maxLength: 256, pattern: '^[\t -~]+$' }
        - name: Prefer
          in: header
          description: With `return=minimal` the answer has no `parts`, and so the receipt is small.
          schema: { type: string }
        - name: If-Match
          in: header
          description: The version that the entity must have, as its `ETag` gives it. `"0"` demands a new entity.
          schema: { type: string, pattern: '^((W/)?"\d{1,16}"|\d{1,16})$' }
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Patch" } } } }
      responses:
        "200":
          description: The version, and the changed parts or those of `only`.
          headers: { ETag: { $ref: "#/components/headers/ETag" } }
          content: { application/json: { schema: { $ref: "#/components/schemas/Patched" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "422": { $ref: "#/components/responses/RequestReused" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        "504": { $ref: "#/components/responses/OutcomeUnknown" }
        default: { $ref: "#/components/responses/Other" }
    delete:
      operationId: delete
      summary: Delete every part, in one update. It waits for the lock and may end as a patch can. With no part left, it writes nothing. The values stay in the nodes' files until an operator runs `fencepost erase`.
      parameters:
        - { name: If-Match, in: header, description: The version that the entity must have., schema: { type: string } }
        - { name: Idempotency-Key, in: header, description: Makes the deletion take effect once., schema: { type: string, minLength: 1, maxLength: 256 } }
      responses:
        "200":
          description: The version at which the entity has no part.
          headers: { ETag: { $ref: "#/components/headers/ETag" } }
          content: { application/json: { schema: { type: object, required: [version], properties: { version: { $ref: "#/components/schemas/Token" } } } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "412": { $ref: "#/components/responses/PreconditionFailed" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/entities/{key}/lock:
    parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/AllowUnknownParts", $ref: "#/components/parameters/Actor"]
    post:
      operationId: lock
      summary: Wait for the entity's lock, first come, first served. A waiter that disconnects is dropped.
      parameters: [$ref: "#/components/parameters/Client"]
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/Lock" } } } }
      responses:
        "200":
          description: The grant. Its record was the latest at some moment after the request was sent.
          headers: { ETag: { $ref: "#/components/headers/ETag" } }
          content: { application/json: { schema: { $ref: "#/components/schemas/Grant" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/entities/{key}/commit:
    parameters: [$ref: "#/components/parameters/Key", $ref: "#/components/parameters/Actor"]
    post:
      operationId: commit
      summary: Save one update under a grant, and free the lock. The same commit again gets the same answer.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Commit" } } } }
      responses:
        "200":
          description: The update is synced on a majority of nodes. The version equals the token.
          headers: { ETag: { $ref: "#/components/headers/ETag" } }
          content:
            application/json:
              schema:
                type: object
                required: [version]
                properties:
                  version: { $ref: "#/components/schemas/Token" }
                  delivered: { $ref: "#/components/schemas/Delivered" }
                  deliveries: { $ref: "#/components/schemas/Deliveries" }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "422": { $ref: "#/components/responses/RequestReused" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        "504": { $ref: "#/components/responses/OutcomeUnknown" }
        default: { $ref: "#/components/responses/Other" }
  /v1/entities/{key}/renew:
    parameters: [$ref: "#/components/parameters/Key"]
    post:
      operationId: renew
      summary: Start the lease anew. Success does not prove that the grant stands. Only a commit does.
      requestBody: { $ref: "#/components/requestBodies/OfGrant" }
      responses:
        "200":
          description: The lease has begun again.
          content: { application/json: { schema: { type: object, required: [lease_ms], properties: { lease_ms: { type: integer } } } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/entities/{key}/release:
    parameters: [$ref: "#/components/parameters/Key"]
    post:
      operationId: release
      summary: Give up a grant without writing.
      requestBody: { $ref: "#/components/requestBodies/OfGrant" }
      responses:
        "200":
          description: Also if the grant had already ended, or has a commit that can no longer be stopped.
          content: { application/json: { schema: { type: object, properties: {} } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/entities/{key}/await:
    parameters: [$ref: "#/components/parameters/Key"]
    post:
      operationId: awaitDelivery
      summary: Wait until databases have applied a saved update. It changes nothing, and may be repeated.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Await" } } } }
      responses:
        "200":
          description: The wait is over.
          content:
            application/json:
              schema:
                type: object
                required: [delivered, deliveries]
                properties: { delivered: { $ref: "#/components/schemas/Delivered" }, deliveries: { $ref: "#/components/schemas/Deliveries" } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/status:
    get:
      operationId: status
      summary: The nodes, shards and databases of the whole cluster.
      responses:
        "200": { description: The status., content: { application/json: { schema: { $ref: "#/components/schemas/ClusterStatus" } } } }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/versions:
    get:
      operationId: versions
      summary: One entity's version in each database. It shows tokens, and never a value.
      parameters: [{ name: entity, in: query, required: true, schema: { type: string, minLength: 1, maxLength: 512 } }]
      responses:
        "200": { description: The versions., content: { application/json: { schema: { $ref: "#/components/schemas/EntityVersions" } } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        default: { $ref: "#/components/responses/Other" }
  /v1/databases/{database}/retry:
    post:
      operationId: retry
      summary: Offer a database its parked updates again. To repeat this is harmless.
      parameters:
        - { name: database, in: path, required: true, schema: { type: string } }
        - { name: entity, in: query, description: Only this entity's., schema: { type: string, minLength: 1, maxLength: 512 } }
      responses:
        "200": { description: Every shard concerned has taken it up., content: { application/json: { schema: { type: object, properties: {} } } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "503": { $ref: "#/components/responses/NoQuorum" }
        "504": { $ref: "#/components/responses/OutcomeUnknown" }
        default: { $ref: "#/components/responses/Other" }
  /metrics:
    get:
      operationId: metrics
      summary: This node's figures, for Prometheus.
      responses:
        "200": { $ref: "#/components/responses/Text" }
        "429": { $ref: "#/components/responses/Busy" }
        default: { $ref: "#/components/responses/Other" }
  /healthz:
    get:
      operationId: health
      summary: Whether the process listens.
      responses: { "200": { $ref: "#/components/responses/Text" } }
  /readyz:
    get:
      operationId: readiness
      summary: Whether this node is well, and can pass requests on as well as any other.
      parameters:
        - { name: shards, in: query, schema: { enum: [all] }, description: It must also reach a leader for every shard. }
      responses: { "200": { $ref: "#/components/responses/Text" }, "503": { $ref: "#/components/responses/NoQuorum" } }
  /openapi.yaml:
    get:
      operationId: openapi
      summary: This document.
      responses: { "200": { description: The document., content: { application/yaml: { schema: { type: string } } } } }
  /:
    get:
      operationId: console
      summary: The web console. Its scripts and styles, under `/console/`, are no part of the API.
      responses:
        "200": { description: The page., headers: { ETag: { schema: { type: string } } }, content: { text/html: { schema: { type: string } } } }
components:
  parameters:
    Key:
      name: key
      in: path
      required: true
      description: 1 to 512 bytes of UTF-8, as one percent-encoded segment. It has no control characters, and no `..` alone or between slashes.
      schema: { type: string, minLength: 1, maxLength: 512 }
      example: patient/42
    Actor:
      name: Fencepost-Actor
      in: header
      description: For whom the caller says that it acts, in at most 256 bytes of UTF-8. A write's statements get it as `:actor`, and the access log notes it.
      schema: { type: string, maxLength: 256 }
    Client:
      name: Fencepost-Client
      in: header
      description: A name of this one process, for a caller that renews its leases. When one runs out all the same, the entity's other waiters with that name get `BUSY`.
      schema: { type: string }
    AllowUnknownParts:
      name: allow_unknown_parts
      in: query
      description: Goes ahead while a database that is importing is away, and names it in `unknown_parts`. Without this the answer is `BUSY`.
      schema: { type: boolean, default: false }
  headers:
    ETag: { description: The version. Absent if an import leaves a part unknown., schema: { type: string, pattern: '^"\d+"$' } }
  requestBodies:
    OfGrant:
      required: true
      content:
        application/json:
          schema: { type: object, required: [token], additionalProperties: false, properties: { token: { $ref: "#/components/schemas/Token" } } }
  responses:
    Record:
      description: The version and the parts.
      headers: { ETag: { $ref: "#/components/headers/ETag" } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Record" } } }
    Text: { description: Plain text., content: { text/plain: { schema: { type: string } } } }
    Invalid:
      description: Bad input. `TOO_OLD` is only for a `write-id:` key.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [INVALID, UNKNOWN_DATABASE, TOO_OLD] } } } } }
    Forbidden:
      description: A browser sent it from a page that is not this node's console, `Host` is not one of this node's names, or the node uses TLS and the caller's certificate is denied, or lacks the role or the right that this request needs.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [FORBIDDEN] } } } } }
    NotFound:
      description: The entity was never written.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [NOT_FOUND] } } } } }
    Conflict:
      description: The token is not the current grant; the wait for the lock ran out; or the grant did not know a part that the commit names.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [FENCED, LOCK_TIMEOUT, UNKNOWN_PART] } } } } }
    PreconditionFailed:
      description: "`If-Match` or a `test` failed."
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [PRECONDITION_FAILED] } } } } }
    TooLarge:
      description: A part is over 1 MiB, a record over 8 MiB, or a body over 10 MiB. Or an update has more than 256 events, or more than 1 MiB of them.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [TOO_LARGE] } } } } }
    RequestReused:
      description: A token or an idempotency key came back with different content.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [REQUEST_REUSED] } } } } }
    Busy:
      description: A bound was reached. `BACKLOG_FULL` means that a database which the write names has been away for too long, or has had this entity parked for too long.
      headers: { Retry-After: { required: true, description: In seconds., schema: { type: string, pattern: '^\d+$' } } }
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [BUSY, BACKLOG_FULL] } } } } }
    NoQuorum:
      description: This node reaches no leader with a majority, is sick, or belongs to no cluster yet. Ask another.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [NO_QUORUM] } } } } }
    OutcomeUnknown:
      description: The leader was lost with the write in flight, or the write is older than its receipt. It may or may not be saved.
      content: { application/problem+json: { schema: { allOf: [$ref: "#/components/schemas/Problem"], properties: { code: { enum: [OUTCOME_UNKNOWN] } } } } }
    Other:
      description: The request was not well-formed HTTP, took over 30 s to arrive, or could not be finished. Go by `outcome`.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
  schemas:
    Token: { type: integer, format: int64, minimum: 1, maximum: 9007199254740991, description: An entity's tokens rise. One allows one commit. }
    Version: { type: integer, format: int64, minimum: 0, maximum: 9007199254740991, description: "The token of the latest update, or 0." }
    Count: { type: integer, format: int64, minimum: 0 }
    Names: { type: array, items: { type: string } }
    Parts:
      type: object
      description: Any JSON value for each database. `null` is a deletion. Numbers may have more digits than a double holds.
      additionalProperties: true
    UnknownParts:
      type: array
      description: There only if some part is unknown. Such a part may exist, so never take it for an absent one.
      minItems: 1
      items: { type: string }
    HiddenParts:
      type: array
      description: Those of `unknown_parts` that the caller's certificate may not read, whether or not they exist.
      minItems: 1
      items: { type: string }
    Only:
      type: array
      description: The answer has just these parts, and repeats the list. Every other part is unknown, and not absent.
      maxItems: 128
      items: { type: string }
    Record:
      type: object
      required: [version, parts]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        parts: { $ref: "#/components/schemas/Parts" }
        only: { $ref: "#/components/schemas/Only" }
        unknown_parts: { $ref: "#/components/schemas/UnknownParts" }
        hidden_parts: { $ref: "#/components/schemas/HiddenParts" }
    Patched:
      type: object
      required: [version]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        parts: { $ref: "#/components/schemas/Parts" }
        only: { $ref: "#/components/schemas/Only" }
        unknown_parts: { $ref: "#/components/schemas/UnknownParts" }
        hidden_parts: { $ref: "#/components/schemas/HiddenParts" }
        delivered: { $ref: "#/components/schemas/Delivered" }
        deliveries: { $ref: "#/components/schemas/Deliveries" }
        log_time_ms: { $ref: "#/components/schemas/LogTime" }
    LogTime: { type: integer, format: int64, minimum: 0, description: "Only for a patch with a `write-id:` key, to date the next one by." }
    WaitFor: { type: array, minItems: 1, maxItems: 128, items: { type: string } }
    WaitMs: { type: integer, minimum: 0, maximum: 600000, default: 30000 }
    Await:
      type: object
      required: [version, wait_for]
      additionalProperties: false
      properties:
        version: { $ref: "#/components/schemas/Version" }
        wait_for: { $ref: "#/components/schemas/WaitFor" }
        wait_ms: { $ref: "#/components/schemas/WaitMs" }
    Delivered: { type: boolean, description: "Only with `wait_for`: whether all those databases have applied the update. It is saved either way." }
    Deliveries:
      type: array
      items:
        type: object
        required: [database, state]
        properties:
          database: { type: string }
          state: { enum: [applied, parked, given_up, lost, timed_out] }
          reason: { $ref: "#/components/schemas/ParkedReason" }
          parked_token: { $ref: "#/components/schemas/Token", description: The update that holds the entity's others back. }
    ParkedReason: { enum: [REJECTED, DATABASE_BEHIND, DATABASE_AHEAD, FAILING, UNADOPTED_ROW, ROW_CHANGED, CONFLICT, UNDECIDED] }
    Lock:
      type: object
      additionalProperties: false
      properties:
        lease_ms: { type: integer, minimum: 10, maximum: 60000, default: 2000 }
        wait_ms: { type: integer, minimum: 0, maximum: 600000, default: 30000, description: 0 takes the lock only if it is free. }
        wait_for: { $ref: "#/components/schemas/WaitFor", description: The grant comes only once these databases have applied all of the entity's updates. }
        only: { $ref: "#/components/schemas/Only" }
        allow_unknown_parts: { type: boolean, default: false }
    Grant:
      type: object
      required: [token, lease_ms, version, parts]
      properties:
        token: { $ref: "#/components/schemas/Token" }
        lease_ms: { type: integer }
        version: { $ref: "#/components/schemas/Version" }
        parts: { $ref: "#/components/schemas/Parts" }
        only: { $ref: "#/components/schemas/Only" }
        unknown_parts: { $ref: "#/components/schemas/UnknownParts" }
        hidden_parts: { $ref: "#/components/schemas/HiddenParts" }
    Commit:
      type: object
      required: [token]
      allOf: [$ref: "#/components/schemas/PartsOrEvents"]
      dependentRequired: { wait_ms: [wait_for] }
      additionalProperties: false
      properties:
        token: { $ref: "#/components/schemas/Token" }
        parts: { allOf: [$ref: "#/components/schemas/Parts"], description: Parts not named stay as they are. }
        events: { $ref: "#/components/schemas/Events" }
        wait_for: { $ref: "#/components/schemas/WaitFor", description: "Once the update is saved, the answer waits for these databases to apply it." }
        wait_ms: { $ref: "#/components/schemas/WaitMs", description: How long it waits for them. }
    PartsOrEvents:
      description: An update has at least one part or event.
      anyOf:
        - { type: object, required: [parts], properties: { parts: { type: object, minProperties: 1, additionalProperties: true } }, additionalProperties: true }
        - { type: object, required: [events], properties: { events: { type: array, minItems: 1 } }, additionalProperties: true }
    Events:
      type: array
      description: Each database gets its events exactly once, in this order, after its part and in one transaction with that. They are not kept in the record.
      maxItems: 256
      items:
        type: object
        required: [database, type, value]
        additionalProperties: false
        properties:
          database: { type: string }
          type: { type: string, pattern: "^[A-Za-z0-9_.-]{1,64}$", description: One that the database's options have a statement for. }
          value: { description: Any JSON value. Those of one update may come to 1 MiB. }
    Patch:
      type: object
      allOf: [$ref: "#/components/schemas/PartsOrEvents"]
      dependentRequired: { wait_ms: [wait_for] }
      additionalProperties: false
      properties:
        parts:
          type: object
          description: The operations for each database. A part that does not exist starts as `{}`. One that is only tested is not written.
          additionalProperties: { type: array, items: { $ref: "#/components/schemas/Operation" } }
        events: { $ref: "#/components/schemas/Events" }
        wait_for: { $ref: "#/components/schemas/WaitFor", description: "Once the update is saved, the answer waits for these databases to apply it." }
        wait_ms: { $ref: "#/components/schemas/WaitMs", description: How long it waits for them. }
        only: { $ref: "#/components/schemas/Only" }
        allow_unknown_parts: { type: boolean, default: false }
    Operation:
      description: One of RFC 6902, or `increment`, which counts from 0. Paths are JSON Pointers.
      oneOf:
        - { type: object, required: [op, path, value], properties: { op: { enum: [add, replace, test] }, path: { type: string }, value: {} } }
        - { type: object, required: [op, path, value], properties: { op: { enum: [increment] }, path: { type: string }, value: { type: number } } }
        - { type: object, required: [op, path], properties: { op: { enum: [remove] }, path: { type: string } } }
        - { type: object, required: [op, from, path], properties: { op: { enum: [move, copy] }, from: { type: string }, path: { type: string } } }
    Problem:
      type: object
      description: An RFC 9457 problem document. It never quotes a part's value.
      required: [title, status, code, detail, outcome]
      properties:
        title: { type: string }
        status: { type: integer }
        code: { type: string, description: Stable from version to version. }
        detail: { type: string, description: "What went wrong, and what to do." }
        outcome: { enum: [refused, unknown], description: "`refused` means that this request wrote nothing, and never will." }
        log_time_ms: { $ref: "#/components/schemas/LogTime" }
    ClusterStatus:
      type: object
      required: [cluster_id, format, complete, unanswered, alarms, warnings, nodes, shards, placement, databases, busiest, traffic, backup_age_ms]
      properties:
        cluster_id: { type: string }
        format: { type: integer, description: The stored format that the cluster has reached. }
        complete: { type: boolean, description: "Whether a leader answered for every key. If not, the lag shown is only a lower bound." }
        unanswered: { $ref: "#/components/schemas/Names" }
        alarms: { type: array, items: { type: string }, description: What needs an operator now. }
        warnings: { type: array, items: { type: string }, description: "What will, if it goes on." }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        shards: { type: array, items: { $ref: "#/components/schemas/Shard" } }
        placement: { $ref: "#/components/schemas/Placement" }
        databases: { type: array, items: { $ref: "#/components/schemas/Database" } }
        busiest: { type: array, items: { $ref: "#/components/schemas/BusyEntity" } }
        traffic: { $ref: "#/components/schemas/Traffic" }
        backup_age_ms: { type: [integer, "null"], description: Since the last whole backup began. Null if no node knows of one. }
    Node:
      type: object
      required: [name, state, standing, fitness, handicap, zone, address, build, format, heap_used_bytes, disk_free_bytes, updates_per_second, replicas]
      properties:
        name: { type: string }
        state: { enum: [up, waiting, catching_up, sick, unreachable] }
        standing: { enum: [active, draining, drained, leaving, gone] }
        fitness: { enum: [fit, demoted, cut_from_database, slow, unknown] }
        handicap: { type: string }
        zone: { type: string }
        address: { type: string }
        format: { type: integer }
        build: { type: string, description: "As `fencepost --version` names it. Empty if the node is unreachable." }
        heap_used_bytes: { $ref: "#/components/schemas/Count" }
        disk_free_bytes: { $ref: "#/components/schemas/Count" }
        updates_per_second: { type: number }
        replicas: { type: array, items: { $ref: "#/components/schemas/Replica" } }
    Replica:
      type: object
      required: [shard, role, term, committed_index, replayed_index, waiting_for, lost_disks, target_index, copied_bytes, snapshot_bytes]
      properties:
        shard: { type: integer }
        role: { enum: [leader, follower, waiting, catching_up] }
        term: { $ref: "#/components/schemas/Count" }
        committed_index: { $ref: "#/components/schemas/Count" }
        replayed_index: { $ref: "#/components/schemas/Count" }
        waiting_for: { $ref: "#/components/schemas/Names" }
        lost_disks: { $ref: "#/components/schemas/Names" }
        target_index: { $ref: "#/components/schemas/Count" }
        copied_bytes: { $ref: "#/components/schemas/Count" }
        snapshot_bytes: { $ref: "#/components/schemas/Count" }
    Shard:
      type: object
      required: [id, leader, replicas, voters, learners, suspended, range, term, databases_version, locked_entities, waiters, longest_wait_ms, receipts]
      properties:
        id: { type: integer }
        leader: { type: [string, "null"] }
        replicas: { $ref: "#/components/schemas/Names" }
        voters: { $ref: "#/components/schemas/Names" }
        learners: { $ref: "#/components/schemas/Names" }
        suspended: { $ref: "#/components/schemas/Names" }
        range: { $ref: "#/components/schemas/Range" }
        term: { $ref: "#/components/schemas/Count" }
        databases_version: { $ref: "#/components/schemas/Count" }
        locked_entities: { $ref: "#/components/schemas/Count" }
        waiters: { $ref: "#/components/schemas/Count" }
        longest_wait_ms: { $ref: "#/components/schemas/Count" }
        receipts: { oneOf: [$ref: "#/components/schemas/Receipts", type: "null"] }
    Range:
      type: object
      required: [from, until]
      properties:
        from: { $ref: "#/components/schemas/Count" }
        until: { $ref: "#/components/schemas/Count" }
    Receipts:
      type: object
      required: [keyed_bytes, unkeyed_bytes, budget_bytes]
      properties:
        keyed_bytes: { $ref: "#/components/schemas/Count" }
        unkeyed_bytes: { $ref: "#/components/schemas/Count" }
        budget_bytes: { $ref: "#/components/schemas/Count" }
    Placement:
      type: object
      required: [leader, voters, learners, suspended, charter_version, balanced, steps]
      properties:
        leader: { type: [string, "null"] }
        voters: { $ref: "#/components/schemas/Names" }
        learners: { $ref: "#/components/schemas/Names" }
        suspended: { $ref: "#/components/schemas/Names" }
        charter_version: { $ref: "#/components/schemas/Count" }
        balanced: { type: boolean }
        steps: { type: array, items: { $ref: "#/components/schemas/Step" } }
    Step:
      type: object
      required: [shard, kind, description, waiting_for]
      properties:
        shard: { type: [integer, "null"] }
        kind: { enum: [move, split] }
        description: { type: string }
        waiting_for: { type: string }
    Database:
      type: object
      required: [name, state, complete, pending, pending_bytes, oldest_ms, parked, parked_chains, holding_updates, restore_alarms, has_losses, drain_rate, arrival_rate, seconds_to_go, progress, budget_bytes, budget_used, catch_up_cap, kept_ms, kept_bytes, last_error, ordered_because, rewind]
      properties:
        name: { type: string }
        state: { enum: [up, catching_up, down, paused, rewinding, unknown] }
        complete: { type: boolean }
        pending: { $ref: "#/components/schemas/Count" }
        pending_bytes: { $ref: "#/components/schemas/Count" }
        oldest_ms: { $ref: "#/components/schemas/Count" }
        parked: { $ref: "#/components/schemas/Count" }
        parked_chains: { type: array, items: { $ref: "#/components/schemas/ParkedChain" } }
        holding_updates: { type: array, items: { $ref: "#/components/schemas/HoldingUpdate" } }
        restore_alarms: { type: array, items: { $ref: "#/components/schemas/RestoreAlarm" } }
        has_losses: { type: boolean, description: "Whether updates are listed as lost, and no operator has accepted that yet." }
        drain_rate: { type: number }
        arrival_rate: { type: number }
        seconds_to_go: { type: [integer, "null"] }
        progress: { type: number }
        budget_bytes: { $ref: "#/components/schemas/Count" }
        budget_used: { type: number }
        catch_up_cap: { $ref: "#/components/schemas/Count" }
        kept_ms: { type: integer, minimum: 0, description: "All updates that it has confirmed within this time are kept." }
        kept_bytes: { type: integer, minimum: 0, description: "What those take on the node that keeps most." }
        last_error: { type: [string, "null"] }
        ordered_because: { type: [string, "null"], description: "Why it gets all updates in the order of their commits, if it does." }
        rewind: { oneOf: [$ref: "#/components/schemas/Rewind", type: "null"] }
    Rewind:
      description: A database's latest.
      type: object
      required: [state, unasked, updates, began_ms]
      properties:
        state: { enum: [surveying, requeuing, complete, incomplete, declined, cancelled] }
        unasked: { type: boolean, description: "Whether it follows a proven fail-over, and no command." }
        updates: { type: integer, minimum: 0, description: "How many it has queued again." }
        began_ms: { type: integer }
    ParkedChain:
      type: object
      required: [entity, token, reason, database_token]
      properties:
        entity: { type: string }
        token: { $ref: "#/components/schemas/Version" }
        reason: { $ref: "#/components/schemas/ParkedReason" }
        database_token: { $ref: "#/components/schemas/Count" }
    HoldingUpdate:
      description: An update of an ordered database that has been locked or failing for ten seconds, and holds back all that may be tied to it.
      type: object
      required: [entity, token, database_token, for_ms, message, holds]
      properties:
        entity: { type: string }
        token: { $ref: "#/components/schemas/Version" }
        database_token: { $ref: "#/components/schemas/Count" }
        for_ms: { $ref: "#/components/schemas/Count" }
        message: { type: string, description: What fails. It quotes no data. }
        holds: { type: array, items: { type: string }, description: A few other entities whose updates wait. }
    RestoreAlarm:
      type: object
      required: [entity, token, slot, database_token, noticed_ms]
      properties:
        entity: { type: string }
        token: { $ref: "#/components/schemas/Version" }
        slot: { $ref: "#/components/schemas/Count" }
        database_token: { $ref: "#/components/schemas/Count" }
        noticed_ms: { $ref: "#/components/schemas/Count" }
    BusyEntity:
      type: object
      required: [entity, shard, holder, token, waiters]
      properties:
        entity: { type: string }
        shard: { type: integer }
        holder: { type: string }
        token: { $ref: "#/components/schemas/Version" }
        waiters: { $ref: "#/components/schemas/Count" }
    Traffic:
      type: object
      required: [updates_per_second, reads_per_second, turned_away_per_second, repeats_per_second, lock_timeouts_per_second, lock_wait, save_wait, frequent]
      properties:
        updates_per_second: { type: number }
        reads_per_second: { type: number }
        turned_away_per_second: { type: number }
        repeats_per_second: { type: number }
        lock_timeouts_per_second: { type: number }
        lock_wait: { oneOf: [$ref: "#/components/schemas/Wait", type: "null"] }
        save_wait: { oneOf: [$ref: "#/components/schemas/Wait", type: "null"] }
        frequent: { type: array, items: { $ref: "#/components/schemas/FrequentEntity" } }
    Wait:
      type: object
      required: [p50_ms, p99_ms]
      properties:
        p50_ms: { type: number }
        p99_ms: { type: number }
    FrequentEntity:
      type: object
      required: [entity, updates_per_second, refused_turns_per_second]
      properties:
        entity: { type: string }
        updates_per_second: { type: number }
        refused_turns_per_second: { type: number, description: "Locks and patches that did not get it, whether or not they waited." }
    EntityVersions:
      type: object
      required: [entity, shard, leader, version, databases]
      properties:
        entity: { type: string }
        shard: { type: integer }
        leader: { type: string }
        version: { $ref: "#/components/schemas/Version" }
        databases: { type: array, items: { $ref: "#/components/schemas/PartVersion" } }
    PartVersion:
      type: object
      required: [name, standing, token, database_token]
      properties:
        name: { type: string }
        standing: { enum: [in_step, lagging, parked, given_up, restored, behind, different, unchecked, ahead, unknown, rejected, unadopted, unanswered] }
        token: { $ref: "#/components/schemas/Version" }
        database_token: { $ref: "#/components/schemas/Count" }
