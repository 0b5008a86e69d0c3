#!/bin/bash
# Usage: package.sh BINARY DIR. Writes a Debian package and an archive of the same files to DIR.
set -euo pipefail
binary=$(realpath "$1")
mkdir -p "$2"
out=$(realpath "$2")
cd "$(dirname "$0")/.."
umask 022
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

# Go's version, such as v0.0.0-20270105013605-ddd961b0a1b2, in a form that sorts the same in dpkg.
version=$("$binary" version -o json | jq -r '.version | ltrimstr("v") | sub("^\\(devel\\)$"; "0.0.0") | gsub("-"; "~")')

share=$root/usr/share
install -D "$binary" "$root/usr/bin/stet"
install -Dm644 -t "$root/usr/lib/systemd/system" deploy/systemd/*
install -Dm644 -t "$share/doc/stet" README.md CHANGELOG.md
install -Dm644 -t "$share/doc/stet/docs" docs/*
install -Dm644 -t "$share/doc/stet/deploy" deploy/*.yaml
cp -r deploy/helm "$share/doc/stet/deploy"
# Whatever a packaged page links to is packaged too, until no link is left that leads nowhere.
linked() {
  find "$share/doc/stet" -name '*.md' -printf '%P\n' | while read -r page; do
    { grep -oP '\]\(\K[^):#]+(?=[#)])' "$page" || true; } | (cd "$(dirname "$page")"; xargs -r realpath -qe --relative-to "$OLDPWD" || true)
  done | sort -u
}
while now=$(linked) && [[ $now != "${before:-}" ]]; do
  before=$now
  tar -c --exclude node_modules --exclude dist --exclude __pycache__ --files-from - <<<"$now" | tar -x --no-same-owner -C "$share/doc/stet"
done
"$binary" completion bash | install -Dm644 /dev/stdin "$share/bash-completion/completions/stet"
"$binary" completion zsh | install -Dm644 /dev/stdin "$share/zsh/vendor-completions/_stet"
"$binary" completion fish | install -Dm644 /dev/stdin "$share/fish/vendor_completions.d/stet.fish"
tar -czf "$out/stet_${version}_linux_amd64.tar.gz" --owner=0 --group=0 --sort=name --transform 's,^usr,stet,' -C "$root" usr

install -dm700 "$root/etc/stet"
install -D -t "$root/DEBIAN" deploy/debian/postinst
printf 'Version: %s\nInstalled-Size: %s\n' "$version" "$(du -sk "$root" | cut -f1)" | cat deploy/debian/control - >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$out/stet_${version}_amd64.deb" >/dev/null
ls "$out/stet_${version}"_*
