#!/usr/bin/env bash
# Checks the crates' packages and the Debian package against an existing build, without compiling again.
#
# Usage: scripts/check_packages.sh BUILD_DIRECTORY, such as target/debug
set -euo pipefail

BUILD_DIRECTORY=$(realpath "$1")
WORK_DIRECTORY=$(mktemp --directory)
readonly BUILD_DIRECTORY WORK_DIRECTORY
trap 'rm -rf "$WORK_DIRECTORY"' EXIT
cd "$(dirname "$0")/.."

# Prints the files of the crates' packages, as paths in the repository.
list_packaged_files() {
    local package
    for package in "$WORK_DIRECTORY"/package/*.crate; do
        tar --list --file "$package"
    done | sed -E "s#^slotledger-[0-9][^/]*/##; s#^slotledger-([a-z][a-z0-9-]*)-[0-9]+\.[^/]*/#crates/\1/#"
}

# Prints the files that the compiler has read, embedded ones too. A path that leaves its crate keeps its `..`.
list_compiled_files() {
    tr ' ' '\n' <"$BUILD_DIRECTORY/slotledger.d" | tail --lines +2 | sed -n "s#^$PWD/##p" | grep -v '^target/'
}

check_crates() {
    cargo package --workspace --locked --no-verify --allow-dirty --quiet --target-dir "$WORK_DIRECTORY"
    list_packaged_files >"$WORK_DIRECTORY/packaged"
    list_compiled_files >"$WORK_DIRECTORY/compiled"
    if grep --invert-match --fixed-strings --line-regexp --file "$WORK_DIRECTORY/packaged" "$WORK_DIRECTORY/compiled"; then
        echo "the build reads the files above, which the package of their crate lacks" >&2
        return 1
    fi
    if grep -E '\.key$|(^|/)(testdata|tests/data)/' "$WORK_DIRECTORY/packaged"; then
        echo "the packages have the keys or fixtures above" >&2
        return 1
    fi
}

check_debian_package() {
    local root=$WORK_DIRECTORY/root
    strip -o "$WORK_DIRECTORY/slotledger" "$BUILD_DIRECTORY/slotledger"
    deploy/build-release "$WORK_DIRECTORY/release" "$WORK_DIRECTORY/slotledger"
    lintian --fail-on error,warning "$WORK_DIRECTORY"/release/*.deb
    dpkg-deb --extract "$WORK_DIRECTORY"/release/*.deb "$root"
    cmp "$root/usr/bin/slotledger" "$WORK_DIRECTORY/release/slotledger-$(uname -m)"
    cmp "$root"/*/systemd/system/slotledger.service deploy/slotledger.service
    "$root/usr/bin/slotledger" --version
}

check_crates
check_debian_package
