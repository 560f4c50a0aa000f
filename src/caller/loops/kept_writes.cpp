#include "caller/loops/kept_writes.hpp"

#include <atomic>
#include <cstdlib>

namespace tarn::loops {
namespace {

using workspace::SpillFile;

constinit std::atomic<std::size_t> kept_in_memory = 0;

// /tmp is often memory itself.
const char* folder_for_writes() {
  const char* folder = std::getenv("TMPDIR");
  return folder != nullptr && *folder != '\0' ? folder : "/var/tmp";
}

SpillFile& file_of_writes() {
  static auto& file = *new SpillFile(folder_for_writes(), 0);  // Loops may outlive statics.
  return file;
}

Status cannot_keep_writes() {
  return fault(Code::kInvalid,
               "a serial loop keeps its writes in {} on this machine until they are saved, and "
               "that folder is full or can't be used. It has written nothing. Set TMPDIR to one "
               "with room for 20 bytes a write",
               folder_for_writes());
}

}  // namespace

KeptWrites::~KeptWrites() {
  bool has_used_file = false;
  for (const auto& kept : kept_) {
    if (const auto* entry = std::get_if<SpillFile::Spilled>(&kept)) {
      file_of_writes().erase(*entry);
      has_used_file = true;
    } else {
      kept_in_memory -= std::get_if<Buffer>(&kept)->size();
    }
  }
  if (has_used_file) file_of_writes().shrink();
}

Status KeptWrites::add(const Batch& batch) {
  if (batch.empty()) return {};
  Buffer encoded = wire::encode_flat(batch);
  if (kept_in_memory + encoded.size() <= memory_bytes_) {
    kept_in_memory += encoded.size();
    kept_.emplace_back(std::move(encoded));
    return {};
  }
  const Result<SpillFile::Spilled> entry = file_of_writes().write(encoded.bytes());
  if (!entry.ok()) return cannot_keep_writes();
  kept_.emplace_back(*entry);
  return {};
}

Result<KeptWrites::Batch> KeptWrites::batch(std::size_t number) const {
  const auto* entry = std::get_if<SpillFile::Spilled>(&kept_[number]);
  if (entry == nullptr) return wire::decode<Batch>(std::get<Buffer>(kept_[number])).value();
  const auto encoded = MutableBuffer::for_transfer(entry->size);
  if (!file_of_writes().read(*entry, encoded.bytes()).ok()) return cannot_keep_writes();
  return wire::decode<Batch>(encoded.freeze()).value();
}

}  // namespace tarn::loops
