#!/bin/bash
# npm installs a tarball of a thousand files, which are then compared and deleted.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

export npm_config_offline=true npm_config_update_notifier=false npm_config_loglevel=error
mkdir -p source project
echo '{"name": "many", "version": "1.0.0"}' >source/package.json
for d in {1..20}; do
  mkdir "source/d$d"
  for f in {1..50}; do echo "module.exports = '$d $f $RANDOM'" >"source/d$d/f$f.js"; done
done
npm pack ./source >/dev/null
cd project
install_once() {
  echo '{}' >package.json
  npm install --no-audit --no-fund ../many-1.0.0.tgz >/dev/null
  diff -r ../source node_modules/many
  rm -r node_modules package-lock.json
  sleep 0.5
}
laps install_once
