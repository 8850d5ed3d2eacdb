version: v2
modules:
  - path: .
    excludes: [clients] # whose node_modules has schemas
