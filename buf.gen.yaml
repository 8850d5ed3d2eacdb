version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-go-grpc
    out: .
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-go-vtproto
    out: .
    opt: paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal
    # Its decoders have a variable that hides package wire.
    exclude_types: [seam.salvage.v1]
