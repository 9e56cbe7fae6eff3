//! The host calls of interface version 1, exactly as the host defines them.

#[link(wasm_import_module = "statite_v1")]
unsafe extern "C" {
    pub fn payload(into: *mut u8, capacity: usize) -> usize;
    pub fn abort(message: *const u8, len: usize) -> !;
    pub fn send(client: u32, payload: *const u8, len: usize) -> i32;
    pub fn broadcast(payload: *const u8, len: usize) -> i32;
    pub safe fn clock() -> u64;
    pub safe fn wall_clock() -> u64;
    pub fn random(into: *mut u8, len: usize);
    pub safe fn probe() -> u64;
    pub safe fn timer_set(id: u64, deadline: u64) -> i32;
    pub safe fn timer_cancel(id: u64);
    pub fn log(level: u32, line: *const u8, len: usize);
    pub fn asset_read(name: *const u8, name_len: usize, offset: usize, into: *mut u8, capacity: usize)
    -> i32;
    pub fn effect(path: *const u8, path_len: usize, body: *const u8, body_len: usize) -> i64;
    pub fn answer_is_cut() -> u32;
    pub fn export_data(bytes: *const u8, len: usize) -> i32;
}
