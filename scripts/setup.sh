#!/bin/bash
# Installs the Debian or Ubuntu packages that the demo and the tests need and this machine lacks.
# With the argument "lint" it adds the linters, with "dist" what builds the image, and with "kernels" what test/kernels needs.
set -euo pipefail

# Actors see the host's system directories, so a program in a home directory does not count.
PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin
declare -A package_of=(
  [mkfs.ext4]=e2fsprogs [curl]=curl [jq]=jq [gcc]=build-essential [make]=build-essential [git]=git
  [chromium]=chromium [perl]=perl [node]=nodejs [python3]=python3 [javac]=default-jdk-headless
  [pip3]=python3-pip [npm]=npm [busybox]=busybox [setfattr]=attr [bwrap]=bubblewrap [ip]=iproute2 [nft]=nftables [pgrep]=procps [strace]=strace
)
if [[ ${1:-} == lint ]]; then
  package_of+=([shellcheck]=shellcheck [pyflakes3]=pyflakes3 [mypy]=mypy)
elif [[ ${1:-} == dist ]]; then
  package_of+=([mmdebstrap]=mmdebstrap)
elif [[ ${1:-} == kernels ]]; then
  package_of+=([mmdebstrap]=mmdebstrap [ssh]=openssh-client)
fi
missing=()
for program in "${!package_of[@]}"; do
  command -v "$program" >/dev/null || missing+=("${package_of[$program]}")
done
if ((${#missing[@]})); then
  echo "Installing ${missing[*]}"
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}" >/dev/null
fi
