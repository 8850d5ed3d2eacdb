TOOLS := bin/tools

.PHONY: build test generate

build:
	go build -o bin/seam ./cmd/seam

test:
	go test ./...

generate: $(TOOLS)/buf
	$(TOOLS)/buf generate

$(TOOLS)/buf: tools/go.mod
	cd tools && GOBIN=$(CURDIR)/$(TOOLS) go install tool
	touch $@
