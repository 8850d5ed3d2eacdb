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
  - local: bin/tools/protoc-gen-grpc-gateway
    out: .
    types: [seam.api.v1]
    opt: paths=source_relative,grpc_api_configuration=api/apipb/http.yaml
  - local: bin/tools/protoc-gen-openapiv2
    out: .
    types: [seam.api.v1]
    opt: grpc_api_configuration=api/apipb/http.yaml,openapi_configuration=api/apipb/openapi.yaml,json_names_for_fields=false,disable_default_errors=true,openapi_naming_strategy=simple
