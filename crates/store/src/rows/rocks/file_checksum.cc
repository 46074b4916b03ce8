// A file checksum for RocksDB that computes nothing itself. It calls the digest of file_checksum.rs.

#include <memory>
#include <string>

#include "rocksdb/file_checksum.h"
#include "rocksdb/options.h"

// This has the layout of `Calls` in file_checksum.rs.
struct TidemarkDigestCalls {
  void* (*create)();
  void (*update)(void* digest, const char* bytes, size_t length);
  uint32_t (*value)(void* digest);
  void (*drop)(void* digest);
};

namespace {

// The MANIFEST stores this name. It is that of RocksDB's own generator, whose results are the same.
constexpr char kName[] = "FileChecksumCrc32c";

class Generator final : public rocksdb::FileChecksumGenerator {
 public:
  explicit Generator(TidemarkDigestCalls calls) : calls_(calls), digest_(calls.create()) {}
  ~Generator() override { calls_.drop(digest_); }

  void Update(const char* bytes, size_t length) override {
    if (length > 0) calls_.update(digest_, bytes, length);
  }
  void Finalize() override {}
  std::string GetChecksum() const override {
    const uint32_t crc = calls_.value(digest_);
    return {char(crc >> 24), char(crc >> 16), char(crc >> 8), char(crc)};
  }
  const char* Name() const override { return kName; }

 private:
  const TidemarkDigestCalls calls_;
  void* const digest_;
};

class Factory final : public rocksdb::FileChecksumGenFactory {
 public:
  explicit Factory(TidemarkDigestCalls calls) : calls_(calls) {}

  std::unique_ptr<rocksdb::FileChecksumGenerator> CreateFileChecksumGenerator(
      const rocksdb::FileChecksumGenContext& context) override {
    const std::string& wanted = context.requested_checksum_func_name;
    if (!wanted.empty() && wanted != kName) return nullptr;
    return std::make_unique<Generator>(calls_);
  }
  const char* Name() const override { return "FileChecksumGenCrc32cFactory"; }

 private:
  const TidemarkDigestCalls calls_;
};

}  // namespace

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_set_file_checksum(rocksdb::Options* options, TidemarkDigestCalls calls) {
  options->file_checksum_gen_factory = std::make_shared<Factory>(calls);
}
