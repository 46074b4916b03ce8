// Lists a table's late writes. bookmark.rs says what that is for.

#include <memory>
#include <string>

#include "rocksdb/cache.h"
#include "rocksdb/sst_file_reader.h"
#include "rocksdb/table.h"
#include "rocksdb/utilities/types_util.h"

// This has the layout of `Raw` in bookmark.rs.
struct TidemarkBytes {
  const char* data;
  size_t len;
};

// Shows `visit` each key from `start` on, and before `end`, that the table in `path` has put or
// deleted after `sequence`, until it returns false. Returns false if the table cannot be read.
extern "C" bool tidemark_late_writes(TidemarkBytes path, TidemarkBytes start, TidemarkBytes end,
                                     uint64_t sequence, void* visitor,
                                     bool (*visit)(void* visitor, TidemarkBytes key)) {
  rocksdb::BlockBasedTableOptions uncached;
  uncached.block_cache = rocksdb::NewLRUCache(0, 0);
  uncached.cache_index_and_filter_blocks = true;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(uncached));
  rocksdb::SstFileReader table(options);
  if (!table.Open(std::string(path.data, path.len)).ok()) return false;

  std::string first;
  const rocksdb::Slice start_key(start.data, start.len);
  if (!rocksdb::GetInternalKeyForSeek(start_key, options.comparator, &first).ok()) return false;
  const auto records = table.NewTableIterator();
  for (records->Seek(first); records->Valid(); records->Next()) {
    rocksdb::ParsedEntryInfo record;
    if (!table.ParseTableIteratorKey(records->key(), &record).ok()) return false;
    if (record.user_key.compare({end.data, end.len}) >= 0) break;
    const TidemarkBytes key{record.user_key.data(), record.user_key.size()};
    if (record.sequence > sequence && !visit(visitor, key)) break;
  }
  return records->status().ok();
}
