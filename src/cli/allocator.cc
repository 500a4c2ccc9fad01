// jemalloc's options. The first touch of a page costs more than the work done on it, so freed
// memory is kept for some seconds for reuse, including allocations above the default oversize
// threshold. Few arenas keep that memory available to all threads. Nodes and collectors set their
// own policy; see allocator_monitor.h. With it, every large free would wake a background thread.
// By default, a freed extent is not reused for an allocation of less than 1/64 of its size.
extern "C" {
const char* malloc_conf =
    "thp:always,metadata_thp:auto,narenas:2,oversize_threshold:0,background_thread:false,"
    "dirty_decay_ms:5000,muzzy_decay_ms:0,lg_extent_max_active_fit:63";
}
