"""A black-box audit: records HTTP clients' exchanges with a cluster and checks them against docs/guarantees.md."""
