// The CPU that RocksDB takes to find that a key is new. Usage: new-keys DATABASE CACHE_MIB [pin-top] [pin-all] [clock]
#include <rocksdb/advanced_cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/table.h>
#include <unistd.h>
#include <set>
using namespace rocksdb;

int main(int count, char** args) {
  std::set<std::string> has(args + 3, args + count);
  size_t bytes = atol(args[2]) << 20;
  BlockBasedTableOptions table;
  table.block_cache = has.count("clock") ? HyperClockCacheOptions(bytes, 0).MakeSharedCache() : NewLRUCache(bytes, -1, false, 0.95);
  table.filter_policy.reset(NewBloomFilterPolicy(10));
  table.cache_index_and_filter_blocks = true;
  table.pin_top_level_index_and_filter = has.count("pin-top") || has.count("pin-all");
  if (has.count("pin-all")) table.metadata_cache_options.partition_pinning = PinningTier::kAll;
  Options options;
  options.table_factory.reset(NewBlockBasedTableFactory(table));
  options.max_open_files = 2048, options.skip_stats_update_on_db_open = true, options.block_protection_bytes_per_key = 2;
  std::unique_ptr<DB> db;
  if (!DB::OpenForReadOnly(options, args[1], &db).ok()) abort();
  // The last of the rounds are timed. The first opens every table.
  for (int round = 0, keys = 200000; round < 4; round++) {
    int false_positives = 0;
    clock_t began = clock();
    for (int i = 0; i < keys; i++) {
      char key[40];
      PinnableSlice value;
      // The blocks of rows are holes, so a false positive fails, mostly.
      Slice name(key, sprintf(key, "kbench/%08x/n%x-1", (unsigned)mrand48(), i));
      false_positives += !db->Get({}, db->DefaultColumnFamily(), name, &value).IsNotFound();
    }
    if (round > 0) printf("%5.1f us ", 1.0 * (clock() - began) / keys);
    if (round == 3) printf("%.2f%% false, %zu MiB cached\n", 100.0 * false_positives / keys, table.block_cache->GetUsage() >> 20);
  }
  fflush(stdout), _exit(0);
}
