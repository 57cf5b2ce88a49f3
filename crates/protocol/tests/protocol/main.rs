//! Tests the core through its public interface. `docs/testing.md` lists what each module shows.

mod bounds;
mod harness;
mod owner_windows;
mod properties;
mod robustness;
mod safety;
mod wire_format;
