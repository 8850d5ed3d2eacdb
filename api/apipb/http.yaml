# The HTTP routes of api.proto. They are kept apart so that it compiles with no imports.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: seam.api.v1.Seam.Get, get: /v1/get}
    - {selector: seam.api.v1.Seam.Scan, get: /v1/scan}
    - {selector: seam.api.v1.Seam.RequestStatus, get: /v1/request-status}
    - {selector: seam.api.v1.Seam.Now, get: /v1/now}
    - {selector: seam.api.v1.Seam.BatchGet, post: /v1/batch-get, body: "*"}
    - {selector: seam.api.v1.Seam.Put, post: /v1/put, body: "*"}
    - {selector: seam.api.v1.Seam.Delete, post: /v1/delete, body: "*"}
    - {selector: seam.api.v1.Seam.Add, post: /v1/add, body: "*"}
    - {selector: seam.api.v1.Seam.Transfer, post: /v1/transfer, body: "*"}
    - {selector: seam.api.v1.Seam.Commit, post: /v1/commit, body: "*"}
    - {selector: seam.api.v1.Seam.BatchCommit, post: /v1/batch-commit, body: "*"}
    - {selector: seam.api.v1.Seam.Watch, get: /v1/watch}
    - {selector: seam.api.v1.Seam.ListCursors, get: /v1/cursors}
    - {selector: seam.api.v1.Seam.CreateCursor, post: /v1/create-cursor, body: "*"}
    - {selector: seam.api.v1.Seam.AdvanceCursor, post: /v1/advance-cursor, body: "*"}
    - {selector: seam.api.v1.Seam.DropCursor, post: /v1/drop-cursor, body: "*"}
