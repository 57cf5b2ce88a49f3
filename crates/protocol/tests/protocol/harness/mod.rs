//! Drives real nodes without a medium. The fuzz targets include this module as well.

pub mod cluster;
pub mod edit;
pub mod fixture;
pub mod host;
pub mod script;
pub mod steps;
