package gateway

// The gateway keeps these rules of HTTP, beyond those in docs/api.md:
//
//   - It passes on X-Forwarded-Proto and announced trailers, and adds no Content-Type. Under an origin, Referrer-Policy is same-origin by default, as
//     the name is the secret. Under a URL, no browser is asked for a password. A URL also takes the method CONNECT, for raw TCP.
//   - It offers the actor HTTP/2 for gRPC, for a client that uses HTTP/2 without TLS, and once the port has answered HTTP/1.1 with a frame of HTTP/2.
//     A server that declines logs a bad request, and gets HTTP/1.1. A first request of over 64 KiB that finds out about such a port can get 503.
//   - An actor may answer first and read the body afterwards. It then gets all of it, or the client loses its connection or stream, unless the reply
//     has said that no more is needed: by a status of 300 or more, a status of gRPC, or the end of its HTTP/2 stream in both directions. After its
//     reply an upload may stand still for 10 minutes, or in HTTP/2 for 30 s.
//   - It answers Expect: 100-continue itself, once it has reached the port.
//   - A client may shut down its sending side after its request. To tell it from one that has left, the gateway sends the reply's first byte early.
//     During a reply the actor sees such an end.
//   - A connection to the actor carries only requests from one client's connection, with the same X-Forwarded-For and Forwarded. The gateway closes
//     it after HEAD, after a refusal of a request with a body, and when it finds bytes past a reply.
//   - A 404 is never a guess from routes that may be behind.
