#include "worker/launch/tape.hpp"

#include <cstring>

namespace tarn::worker {
namespace {

struct TapeHeader {
  Tape::Kind kind;
  std::uint32_t size;

  std::size_t entry_bytes() const { return sizeof *this + (std::size_t{size} + 7) / 8 * 8; }
};

}  // namespace

void Tape::turn_off() {
  is_on_ = false;
  parts_.clear();
  page_.reset();
}

void Tape::add(Kind kind, Bytes entry) {
  if (!is_on_ || entry.size() > UINT32_MAX) return turn_off();
  const TapeHeader header{kind, static_cast<std::uint32_t>(entry.size())};
  if (!page_ || used_ + header.entry_bytes() > page_->page.size()) {
    const std::size_t bytes = (header.entry_bytes() + page_bytes_ - 1) / page_bytes_ * page_bytes_;
    page_.reset();
    if (!pager_.make_room(bytes).ok()) return turn_off();
    page_ = pager_.allocate(bytes);
    page_->page = page_->page.expendable();  // A full disk must fail no step for its sake.
    used_ = 0;
  }
  std::byte* const out = page_->memory.data() + used_;
  std::memcpy(out, &header, sizeof header);
  std::memcpy(out + sizeof header, entry.data(), entry.size());
  if (parts_.empty() || used_ == 0) parts_.push_back({page_->page, used_});
  parts_.back().size += header.entry_bytes();
  used_ += header.entry_bytes();
  bytes_ += header.entry_bytes();
}

Status Tape::play(const Part& part, absl::FunctionRef<Status(Kind, const Buffer&)> use) {
  const Result<Buffer> page = part.page.hold();
  Status status = page.status();
  for (std::size_t at = part.offset; status.ok() && at < part.offset + part.size;) {
    TapeHeader header{};
    std::memcpy(&header, page->data() + at, sizeof header);
    status = use(header.kind, page->slice(at + sizeof header, header.size));
    at += header.entry_bytes();
  }
  return status;
}

}  // namespace tarn::worker
