# A POST past the connection limit got a reset instead of 503

Found by a model reading the code. The node wrote the 503 and closed the socket at once, so a request that arrived afterwards was
answered with a reset, and the client failed while it sent its body.

The node now closes only its sending side, keeps the last 32 refused sockets for 10 s, and discards their input before it closes them.
Making further connections wait for a free one of those 32 was rejected: idle clients would then delay every refusal. A client
that is slower than 32 later refusals can still get a reset. It has recorded nothing, and retries as after any lost reply.

Test: `post_past_the_connection_limit_can_send_its_body_and_read_the_refusal` in `crates/node/src/tests/api.rs`
