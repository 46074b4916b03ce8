// A memtable for RocksDB that stores nothing. A flush reads its records from handover.rs.

#include <cstring>
#include <memory>
#include <new>
#include <string>

// This one is not among the public headers, although a memtable cannot do without it.
#include "../memory/allocator.h"
#include "rocksdb/memtablerep.h"
#include "rocksdb/options.h"

// These two have the layouts of `RawRecord` and `Source` in handover.rs.
struct TidemarkRecord {
  const char* key;
  size_t key_len;
  // It is null for a deletion.
  const char* value;
  size_t value_len;
};

struct TidemarkSource {
  const void* slot;
  // Returns null unless it is called by a flush.
  void* (*open)(const void* slot);
  bool (*next)(void* cursor, TidemarkRecord* record);
  void (*close)(void* cursor);
  void (*drop)(const void* slot);
};

namespace {

using rocksdb::MemTableRep;
using rocksdb::Slice;

// The key of an entry ends with its kind in one byte, and its sequence number in seven.
constexpr size_t kSequenceBytes = 7;
constexpr char kDeletion = 0, kPut = 1;

void AppendVarint(std::string& out, size_t number) {
  for (; number >= 0x80; number >>= 7) out.push_back(static_cast<char>(number | 0x80));
  out.push_back(static_cast<char>(number));
}

// Shows a flush the records, all with one sequence number. It shows nothing to anybody else.
class Records final : public MemTableRep::Iterator {
 public:
  Records(const TidemarkSource& source, const char* sequence)
      : source_(source), sequence_(sequence) {}
  ~Records() override { Close(); }

  bool Valid() const override { return cursor_ != nullptr; }
  const char* key() const override { return entry_.data(); }

  void SeekToFirst() override {
    Close();
    cursor_ = source_.open(source_.slot);
    if (cursor_) Next();
  }

  void Next() override {
    TidemarkRecord record;
    if (!source_.next(cursor_, &record)) return Close();
    entry_.clear();
    AppendVarint(entry_, record.key_len + 1 + kSequenceBytes);
    entry_.append(record.key, record.key_len);
    entry_.push_back(record.value ? kPut : kDeletion);
    entry_.append(sequence_, kSequenceBytes);
    AppendVarint(entry_, record.value_len);
    if (record.value) entry_.append(record.value, record.value_len);
  }

  // A flush calls none of these.
  void Seek(const Slice&, const char*) override { Close(); }
  void SeekForPrev(const Slice&, const char*) override { Close(); }
  void SeekToLast() override { Close(); }
  void Prev() override { Close(); }

 private:
  void Close() {
    if (cursor_) source_.close(cursor_);
    cursor_ = nullptr;
  }

  const TidemarkSource& source_;
  const char* const sequence_;
  void* cursor_ = nullptr;
  std::string entry_;
};

class Rep final : public MemTableRep {
 public:
  Rep(rocksdb::Allocator* allocator, const TidemarkSource& source)
      : MemTableRep(allocator), source_(source) {}

  // This is the marker. Only its sequence number is kept.
  void Insert(rocksdb::KeyHandle handle) override {
    const Slice key = rocksdb::GetLengthPrefixedSlice(static_cast<const char*>(handle));
    std::memcpy(sequence_, key.data() + key.size() - kSequenceBytes, kSequenceBytes);
  }

  bool Contains(const char*) const override { return false; }
  void Get(const rocksdb::LookupKey&, void*, bool (*)(void*, const char*)) override {}
  size_t ApproximateMemoryUsage() override { return 0; }

  Iterator* GetIterator(rocksdb::Arena* arena) override {
    if (arena == nullptr) return new Records(source_, sequence_);
    // `Arena` is only declared here. Its one base class is `Allocator`.
    void* place = reinterpret_cast<rocksdb::Allocator*>(arena)->AllocateAligned(sizeof(Records));
    return new (place) Records(source_, sequence_);
  }

 private:
  const TidemarkSource& source_;
  char sequence_[kSequenceBytes] = {};
};

class Factory final : public rocksdb::MemTableRepFactory {
 public:
  explicit Factory(TidemarkSource source) : source_(source) {}
  ~Factory() override { source_.drop(source_.slot); }

  using MemTableRepFactory::CreateMemTableRep;
  MemTableRep* CreateMemTableRep(const MemTableRep::KeyComparator&, rocksdb::Allocator* allocator,
                                 const rocksdb::SliceTransform*, rocksdb::Logger*) override {
    return new Rep(allocator, source_);
  }
  const char* Name() const override { return "TidemarkHandover"; }

 private:
  const TidemarkSource source_;
};

}  // namespace

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_set_handover(rocksdb::Options* options, TidemarkSource source) {
  options->memtable_factory = std::make_shared<Factory>(source);
}
