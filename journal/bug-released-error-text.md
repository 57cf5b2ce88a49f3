# The upgrade rejected a valid history of 0.1.0

Found by models acting as testers, on real processes.

## Symptom

Every node stopped as corrupt at a block in which 0.1.0 had dropped a scheduled `replace-key` for a removed depot, whose new key
another depot had taken.

## Cause

The state holds the error text of a dropped operation, and 0.2.0 had changed the order of two checks.

## Fix

Rule version 1 checks membership first again. A comparison of both releases' other error texts found no difference.

## Test

`rule_version_1_drops_a_key_for_a_removed_depot_with_the_error_of_its_release`.
