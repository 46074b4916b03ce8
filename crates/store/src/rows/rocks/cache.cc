// Makes and attaches the block cache. See cache.rs.

#include <memory>

#include "rocksdb/cache.h"
#include "rocksdb/options.h"
#include "rocksdb/table.h"

// The C API's `rocksdb_cache_t` is a struct whose only member is one of these.
using SharedCache = std::shared_ptr<rocksdb::Cache>;

extern "C" SharedCache* tidemark_new_cache(size_t bytes, double favoured_share) {
  rocksdb::LRUCacheOptions options;
  options.capacity = bytes;
  options.high_pri_pool_ratio = favoured_share;
  return new SharedCache(options.MakeSharedCache());
}

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_set_cache(rocksdb::Options* options, const SharedCache* cache) {
  options->table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->block_cache = *cache;
}
