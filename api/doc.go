// Package api holds the Connect definitions of Stet's services. The Go code
// beside them is generated, with protoc, protoc-gen-go and protoc-gen-connect-go on PATH.
package api

//go:generate protoc --go_out=paths=source_relative:. --connect-go_out=paths=source_relative:. stet/v1/stet.proto stet/v1/cluster.proto stet/v1/relay.proto stet/v1/gateway.proto stet/v1/vote.proto stet/v1/quota.proto stet/v1/feed.proto stet/v1/file.proto stet/v1/command.proto stet/v1/image.proto stet/v1/template.proto stet/v1/secret.proto stet/v1/overview.proto
//go:generate protoc --go_out=paths=source_relative:. e2b/e2b.proto
