#!/bin/bash
# Usage: image.sh DEB STET-KUBE [PACKAGE...]
# Writes an OCI image beside the Debian package: that, the program and those packages, on a minimal Debian. It needs root and Debian's mirror.
set -euo pipefail
deb=$(realpath "$1") kube=$(realpath "$2")
version=$(dpkg-deb --field "$deb" Version)
cd "$(dirname "$0")/.."
umask 022
layout=$(mktemp -d)
trap 'rm -rf "$layout"' EXIT
mkdir -p "$layout/blobs/sha256"

# add MEDIA-TYPE stores its input as a blob, and prints the descriptor.
add() {
  local new sum
  new=$(mktemp -p "$layout")
  cat >"$new"
  sum=$(sha256sum "$new" | cut -c-64)
  jq -n --arg type "application/vnd.oci.image.$1" --arg sum "$sum" --argjson size "$(stat -c %s "$new")" '{mediaType: $type, digest: "sha256:\($sum)", $size}'
  install -m644 "$new" "$layout/blobs/sha256/$sum"
}

mmdebstrap --quiet --variant=minbase --include="ca-certificates e2fsprogs tini ${*:3}" --customize-hook="upload $(printf %q "$kube") /usr/bin/stet-kube" \
  --customize-hook="upload $(printf %q "$deb") /stet.deb" --customize-hook="upload deploy/image/entrypoint /entrypoint" \
  --chrooted-customize-hook='dpkg -i /stet.deb >/dev/null && chmod 755 /entrypoint /usr/bin/stet-kube && rm /stet.deb /etc/hostname /etc/resolv.conf' \
  bookworm "$layout/root.tar"

layer=$(gzip <"$layout/root.tar" | add layer.v1.tar+gzip)
config=$(jq -n --arg sum "$(sha256sum "$layout/root.tar" | cut -c-64)" '{
  architecture: "amd64", os: "linux", rootfs: {type: "layers", diff_ids: ["sha256:\($sum)"]},
  config: {
    Entrypoint: ["tini", "-s", "--", "/entrypoint"], Cmd: ["worker"], Volumes: {"/var/lib/stet": {}},
    Env: ["PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"]
  }}' | add config.v1+json)
jq -n --argjson config "$config" --argjson layer "$layer" '{schemaVersion: 2, mediaType: "application/vnd.oci.image.manifest.v1+json", $config, layers: [$layer]}' |
  add manifest.v1+json |
  jq --arg tag "${version//[~+]/-}" '{schemaVersion: 2, manifests: [. + {annotations: {
    "org.opencontainers.image.ref.name": $tag, "io.containerd.image.name": "localhost/stet:\($tag)"}}]}' >"$layout/index.json"
echo '{"imageLayoutVersion": "1.0.0"}' >"$layout/oci-layout"
tar -cf "${deb%.deb}.oci.tar" --owner=0 --group=0 --sort=name -C "$layout" oci-layout index.json blobs
echo "${deb%.deb}.oci.tar"
