#!/bin/bash
# A whole reply arrives whole. No fault: a two-way stream of HTTP/2 that is not gRPC. The server ends its side first, and the client ends its own on seeing that.
# Directly this takes no time. Through the gateway the reply's end is held for 31 s, and the stream is then reset with INTERNAL_ERROR. CONTROL=1: the client ends first.
# Cause: finish waits streamHold for the upload, as the server cannot end a reply and read on; wanted is then true, so dismiss aborts the handler (gateway/upload.go).
source "$(dirname "$0")/../lib.sh"
mkdir "$WORK/app"
cat >"$WORK/app/client.js" <<'JS'
const url = new URL(process.argv[2]), c = require('http2').connect(url.origin), start = Date.now()
const s = c.request({':method': 'POST', ':path': url.pathname})
let error = 'none'
process.env.CONTROL ? s.end('bye') : s.write('bye')
s.on('error', e => error = e.code).on('end', () => s.end()).resume()
s.on('close', () => { console.log(error, s.rstCode, Date.now() - start); c.close() })
JS
up --port 0 --workers 1
stet run --name a --copy "$WORK/app" --port 8000 -- node -e '
require("http2").createServer((ask, reply) => ask.on("data", () => reply.end("bye"))).listen(8000, () => console.log("listening"))' >/dev/null || broken "run"
got() { stet logs a | grep listening; }; within 30 got || broken "no server"
[[ $(stet exec a -- timeout 10 node client.js http://127.0.0.1:8000/) == "none 0 "* ]] || broken "it fails directly too"
read -r error code ms < <(timeout 60 node "$WORK/app/client.js" "$(field a 'urls["8000"]')/")
[[ $error == none ]] && ((ms < 10000)) || wrong "the stream ended after $ms ms with error $error, code $code"
right "it ended in good order after $ms ms"
