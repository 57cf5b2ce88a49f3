mod api;
mod cluster;
mod config;
mod fixture;
mod release;
mod restore;
mod storage;
mod year;
