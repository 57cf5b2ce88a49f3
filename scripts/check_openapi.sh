#!/usr/bin/env bash
# Tests a node against its own OpenAPI description. It submits generated entries, so use a disposable cluster:
#     .ci/with-cluster scripts/check_openapi.sh
set -euo pipefail

configuration=$(realpath "$(dirname "$0")/schemathesis.toml")
# schemathesis writes its caches to the working directory.
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"
schemathesis --config-file "$configuration" run "$SLOTLEDGER_URL/openapi.json" \
    --header "Authorization: Bearer $SLOTLEDGER_TOKEN" --header "Slotledger-Depot: 0"
