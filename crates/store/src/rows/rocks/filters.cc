// Chooses each table's kind of filter. See filters.rs.

#include <memory>

#include "rocksdb/filter_policy.h"
#include "rocksdb/options.h"
#include "rocksdb/table.h"
// This one is not among the public headers, although a policy returns its readers.
#include "table/block_based/filter_policy_internal.h"

namespace {

using namespace rocksdb;

class Filters final : public FilterPolicy {
 public:
  Filters(double upper_bits, double bottom_bits, bool are_ingested_at_bottom)
      : upper_(NewBloomFilterPolicy(upper_bits)),
        bottom_(NewRibbonFilterPolicy(bottom_bits, /*bloom_before_level=*/-1)),
        are_ingested_at_bottom_(are_ingested_at_bottom) {}

  const char* Name() const override { return "TidemarkFilters"; }
  // All of RocksDB's own policies share this name, and read each other's filters.
  const char* CompatibilityName() const override { return upper_->CompatibilityName(); }

  FilterBitsBuilder* GetBuilderWithContext(const FilterBuildingContext& table) const override {
    const bool is_ingested = table.reason == TableFileCreationReason::kSstFileWriter;
    const bool is_bottom = is_ingested ? are_ingested_at_bottom_ : table.is_bottommost;
    return (is_bottom ? bottom_ : upper_)->GetBuilderWithContext(table);
  }

  FilterBitsReader* GetFilterBitsReader(const Slice& contents) const override {
    return upper_->GetFilterBitsReader(contents);
  }

 private:
  const std::unique_ptr<const FilterPolicy> upper_, bottom_;
  const bool are_ingested_at_bottom_;
};

}  // namespace

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_set_filters(rocksdb::Options* options, double upper_bits, double bottom_bits,
                                     bool are_ingested_at_bottom) {
  options->table_factory->GetOptions<BlockBasedTableOptions>()->filter_policy =
      std::make_shared<Filters>(upper_bits, bottom_bits, are_ingested_at_bottom);
}

extern "C" bool tidemark_filter_may_have(const char* filter, size_t filter_len, const char* key, size_t key_len) {
  const std::unique_ptr<FilterBitsReader> reader(BuiltinFilterPolicy::GetBuiltinFilterBitsReader({filter, filter_len}));
  return reader->MayMatch({key, key_len});
}
