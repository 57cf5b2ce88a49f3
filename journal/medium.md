# The medium's open parameters and its UDP interface

## Valley links

The requirements fix the area, 5% dead links and the mean loss, but not how loss is spread over links. A hard sensitivity
threshold would make 30% of links dead and the rest perfect, and equal loss would remove the terrain. The model uses the outage
probability of Rayleigh fading, with a path loss exponent of 3 and 6 dB of shadowing, and solves for the sensitivity by bisection.
Remote nodes then lose far more than the mean. A `loss` under 0.05 contradicts the dead links, so it is refused.

Where the requirements allow two readings, the model takes the harsher: jitter is ±20 µs, frames interfere across a partition in
`valley` too, and a rebooted clock is up to a day off.

## Real time

- **Clock reads.** Asking the medium for each read would put a round trip in every timer, and sharing the wall clock fails across
  machines. The radio extrapolates from its best round trip instead. The target was 1 ms; the measured maximum is in `docs/medium.md` at `760bd8c`.
- **Control.** A control socket would be a second protocol, and a way for a node to read true time. The scenario player embeds the server.
- **Delivery.** One thread sends a frame's datagrams outside the lock, so clock requests never wait behind them. Most of the
  2 ms delay is presumably those 149 sends; multicast would remove them but would not carry a timestamp per receiver.
