// Decides where RocksDB ends blocks and tables that have long keys. See long_keys.rs.

#include <memory>
#include <string>

#include "rocksdb/flush_block_policy.h"
#include "rocksdb/options.h"
#include "rocksdb/sst_partitioner.h"
#include "rocksdb/table.h"

namespace {

using namespace rocksdb;

// A block is at least this many times as large as its key in the index.
constexpr size_t kBlockBytesPerIndexByte = 32;
// A block of the usual 4 KiB is that large for any key up to this length.
constexpr size_t kShortKeyBytes = 128;
// A table ends once its long keys add up to this, so that its index stays within 8 MiB however well they compress.
constexpr size_t kTableKeyBytes = size_t{256} << 20;

class Blocks final : public FlushBlockPolicy {
 public:
  Blocks(const BlockBasedTableOptions& options, const BlockBuilder& block)
      : by_size_(FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block)),
        restart_interval_(options.block_restart_interval) {}

  // Returns whether the block ends before this record.
  bool Update(const Slice& key, const Slice& value) override {
    const bool is_long = key.size() > kShortKeyBytes;
    const size_t shared = is_long ? key.difference_offset(last_long_key_) : 0;
    last_long_key_.assign(key.data(), is_long ? key.size() : 0);
    const bool ends = bytes_ >= kBlockBytesPerIndexByte * shared && by_size_->Update(key, value);
    if (ends) bytes_ = records_ = 0;
    bytes_ += key.size() + value.size() - (records_ % restart_interval_ == 0 ? 0 : shared);
    records_++;
    return ends;
  }

 private:
  const std::unique_ptr<FlushBlockPolicy> by_size_;
  const size_t restart_interval_;
  std::string last_long_key_;
  size_t bytes_ = 0, records_ = 0;
};

struct BlocksFactory final : FlushBlockPolicyFactory {
  const char* Name() const override { return "TidemarkBlocks"; }
  FlushBlockPolicy* NewFlushBlockPolicy(const BlockBasedTableOptions& options,
                                        const BlockBuilder& block) const override {
    return new Blocks(options, block);
  }
};

class Tables final : public SstPartitioner {
 public:
  const char* Name() const override { return "TidemarkTables"; }
  bool CanDoTrivialMove(const Slice&, const Slice&) override { return true; }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    // RocksDB has ended a table for a reason of its own.
    if (request.current_output_file_size < file_bytes_) key_bytes_ = 0;
    file_bytes_ = request.current_output_file_size;
    const size_t len = request.current_user_key->size();
    if (len > kShortKeyBytes) key_bytes_ += len - kShortKeyBytes;
    if (key_bytes_ < kTableKeyBytes) return kNotRequired;
    key_bytes_ = 0;
    return kRequired;
  }

 private:
  uint64_t key_bytes_ = 0, file_bytes_ = 0;
};

struct TablesFactory final : SstPartitionerFactory {
  const char* Name() const override { return "TidemarkTables"; }
  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context&) const override {
    return std::make_unique<Tables>();
  }
};

}  // namespace

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_suit_long_keys(rocksdb::Options* options) {
  options->table_factory->GetOptions<BlockBasedTableOptions>()->flush_block_policy_factory =
      std::make_shared<BlocksFactory>();
  options->sst_partitioner_factory = std::make_shared<TablesFactory>();
}
