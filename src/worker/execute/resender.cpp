#include "worker/execute/resender.hpp"

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostKnownOrigins = 1 << 16;
constexpr std::size_t kMostUntold = 1 << 18;

}  // namespace

Resender::Resender(ThreadScheduler& thread)
    : thread_(thread), launch_(thread.launch()), is_busy_(launch_.resumption().resumes()) {}

void Resender::advance() {
  const Tape::Part* part = launch_.resumption().take_part();
  is_busy_ = part != nullptr;
  if (Status status =
          is_busy_ ? Tape::play(*part, std::bind_front(&Resender::resend, this)) : Status{};
      !status.ok())
    return launch_.resumption().lose_parts(status);
  if (!is_busy_ || untold_ > std::min(kMostUntold, launch_.working_bytes() / 32)) send_news();
}

Status Resender::resend(Tape::Kind kind, const Buffer& entry) {
  using enum Tape::Kind;
  if (kind == kRecords) return resend_records(entry.bytes());
  if (kind == kWrites) {
    auto writes = wire::decode<std::vector<workspace::BlockWrites>>(entry).value();
    for (const workspace::BlockWrites& block : writes)
      if (launch_.workspace().array(block.slot) == nullptr) return workspace::dead_handle();
    launch_.exchange().send(std::move(writes), thread_.outcome());
  } else if (kind == kPartial) {
    thread_.partials().add(wire::decode<Partial>(entry).value());
  } else if (kind == kPieces) {
    const auto pieces = wire::decode<std::vector<PieceRef>>(entry).value();
    for (const PieceRef& piece : pieces)
      origin_of(piece.block_or_chunk).news->pieces.push_back(piece);
    untold_ += 3 * pieces.size();
  } else {
    for (const std::byte *at = entry.data(), *end = at + entry.size(); at != end; ++untold_)
      tell_of_word(kind == kNarrowWords ? detail::unpack<std::uint32_t>(at)
                                        : detail::unpack<std::uint64_t>(at));
  }
  return {};
}

Status Resender::resend_records(Bytes entry) {
  const std::byte* blocks = entry.data();
  const auto type = detail::unpack<exchange::RecordType>(blocks);
  if (launch_.workspace().array(type.slot) == nullptr) return workspace::dead_handle();
  const std::size_t count = (entry.size() - sizeof type) / (sizeof(std::uint32_t) + type.bytes());
  const std::byte* record = blocks + count * sizeof(std::uint32_t);
  RecordOutbox& outbox = thread_.record_outbox();
  exchange::with_words(type.words(), [&](auto words) {
    const std::size_t size = words * sizeof(exchange::Word);
    for (std::size_t k = 0; k < count; ++k, record += size)
      std::memcpy(outbox.add(type, detail::unpack<std::uint32_t>(blocks)), record, size);
  });
  return {};
}

const Resender::Origin& Resender::origin_of(BlockNumber block) {
  if (origins_.size() == kMostKnownOrigins) origins_.clear();
  const auto [origin, is_new] = origins_.try_emplace(block);
  if (is_new) {
    const layout::Layout& loop = launch_.pieces()->layout();
    origin->second = {&news_[launch_.starts().home_of(loop, block)],
                      loop.is_cyclic() || loop.indices_of(block).size() != loop.block_elements()};
  }
  return origin->second;
}

void Resender::tell_of_word(std::uint64_t word) {
  const layout::Layout& loop = launch_.pieces()->layout();
  const detail::IndexCode& code = thread_.records().code();
  const Point4 index = code.index_in(word << code.spare_bits);
  const layout::Place place = loop.place_of(index);
  const Origin& origin = origin_of(place.block);
  std::uint64_t position = place.offset;
  if (origin.is_padded) {
    const detail::Lattice indices = loop.indices_of(place.block);
    position = 0;
    for (int a = 0; a < kMaxRank; ++a)
      position = position * indices.count[a] + (index[a] - indices.first[a]) / indices.step[a];
  }
  origin.news->singles.push_back(std::uint64_t{place.block} << 32 | position);
}

void Resender::send_news() {
  untold_ = 0;
  std::vector<exchange::Parcel> parcels;
  for (auto& [node, news] : news_) {
    if (news.pieces.empty() && news.singles.empty()) continue;
    if (node == launch_.host().self.node) {
      TARN_CHECK(launch_.resumption().note_finished(news));
    } else {
      parcels.push_back({node, exchange::Parcel::Kind::kFinished, wire::encode_flat(news)});
    }
    news = {};
  }
  launch_.exchange().post(std::move(parcels));
}

}  // namespace tarn::worker
