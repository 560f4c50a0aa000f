// One thread's copy of what its finished iterations have done, in pages that may spill.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/wire.hpp"
#include "worker/workspace/pager.hpp"

namespace tarn::worker {

class Tape {
 public:
  enum class Kind : std::uint32_t {
    kRecords,      // A batch of writes, packed.
    kWrites,       // A list of BlockWrites.
    kPartial,      // Of a reduction.
    kPieces,       // A list of PieceRef, all of whose iterations are finished.
    kNarrowWords,  // Finished iterations' words, without the spare bits, in four bytes
    kWideWords,    // or in eight.
  };
  // Whole entries.
  struct Part {
    workspace::Page page;
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  Tape(workspace::Pager& pager, std::size_t page_bytes) : pager_(pager), page_bytes_(page_bytes) {}

  // It takes nothing while it is off.
  bool is_on() const { return is_on_; }
  void turn_on() { is_on_ = true; }
  // Drops all since the last take().
  void turn_off();
  std::size_t bytes_so_far() const { return bytes_; }
  bool is_empty() const { return parts_.empty(); }

  // These may wait for the disk. It turns itself off if that fails.
  void add(Kind kind, Bytes entry);
  template <class Value>
  void encode(Kind kind, const Value& value) {
    if (is_on_) add(kind, wire::encode_flat(value).bytes());
  }

  std::vector<Part> take() { return std::exchange(parts_, {}); }
  // Lets the page that it is filling leave memory.
  void close_page() { page_.reset(); }

  static Status play(const Part& part, absl::FunctionRef<Status(Kind, const Buffer&)> use);

 private:
  workspace::Pager& pager_;
  const std::size_t page_bytes_;
  bool is_on_ = false;
  std::size_t bytes_ = 0;
  std::optional<workspace::Pager::Fresh> page_;
  std::size_t used_ = 0;
  std::vector<Part> parts_;
};

}  // namespace tarn::worker
