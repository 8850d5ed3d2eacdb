# What the OpenAPI file says besides api.proto and http.yaml.
openapiOptions:
  file:
    - file: api/apipb/api.proto
      option:
        info:
          title: Seam
          version: v1
          description: Keys and values are text. Each has a twin that ends in _bytes, in base64, for data that is not UTF-8.
        responses:
          default:
            description: 4xx if declined or invalid, and 429 or 5xx if it should be repeated.
            schema:
              jsonSchema:
                ref: .seam.api.v1.Error
  method:
    - method: seam.api.v1.Seam.Watch
      option:
        produces: [application/x-ndjson]
        responses:
          "200":
            description: A stream of lines, each of which is one of these.
            schema:
              jsonSchema:
                ref: .seam.api.v1.WatchResponse
