#!/bin/bash
# Vite's development server. Each edit must reach a client over one lasting WebSocket,
# and the server must then give the new module.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

echo '<script type="module" src="/main.ts"></script>' >index.html
echo 'export const edit: string = "0"; import.meta.hot.accept()' >main.ts
node node_modules/vite/bin/vite.js --host 127.0.0.1 --port 5173 --strictPort --logLevel warn &
await curl -fsS http://127.0.0.1:5173/main.ts
node --no-warnings edit.mjs
