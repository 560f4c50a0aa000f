#include "worker/execute/resender.hpp"

#include <ranges>

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostKnownOrigins = 1 << 18;
constexpr std::size_t kMostUntold = 1 << 18;

}  // namespace

Resender::Resender(ThreadScheduler& thread)
    : thread_(thread), launch_(thread.launch()), is_busy_(launch_.resumption().resumes()) {
  if (is_busy_) position_bits_ = FinishedIterations::position_bits(launch_.pieces()->layout());
}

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
  if (kind == kRecords) return resend_records(exchange::Batch::parse(entry).value());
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

// It was packed for one of the earlier homes, whose blocks may now be at several.
Status Resender::resend_records(const exchange::Batch& batch) {
  const exchange::RecordType type = batch.type;
  if (launch_.workspace().array(type.slot) == nullptr) return workspace::dead_handle();
  RecordOutbox& outbox = thread_.record_outbox();
  std::vector<std::uint32_t> blocks, places;
  std::vector<exchange::Word> records;
  exchange::for_each_part(type, batch.parts.bytes(), [&](const exchange::Part& part) {
    while (places.size() < part.count) places.push_back(places.size());
    blocks.resize(part.count);
    records.resize(part.count * type.words());
    part.packing.unpack_blocks(part.stream, blocks);
    part.packing.unpack(part.stream, std::span(places).first(part.count),
                        reinterpret_cast<std::byte*>(records.data()));
    exchange::with_words(type.words(), [&](auto words) {
      for (std::size_t k = 0; k < part.count; ++k)
        std::memcpy(outbox.add(type, part.range << batch.range_bits | blocks[k]),
                    &records[k * words], words * sizeof(exchange::Word));
    });
  });
  return {};
}

const Resender::Origin& Resender::origin_of(BlockNumber block) {
  if (origins_.size() == kMostKnownOrigins) origins_.clear();
  const auto [origin, is_new] = origins_.try_emplace(block);
  if (is_new) {
    const layout::Layout& loop = launch_.pieces()->layout();
    FinishedIterations& news = news_[launch_.starts().home_of(loop, block)];
    origin->second = {&news, &news.singles[std::uint64_t{block} << position_bits_ >> 32],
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
  origin.singles->push_back(
      static_cast<std::uint32_t>(std::uint64_t{place.block} << position_bits_ | position));
}

void Resender::send_news() {
  untold_ = 0;
  std::vector<exchange::Parcel> parcels;
  for (auto& [node, news] : news_) {
    if (news.pieces.empty() &&
        std::ranges::all_of(std::views::values(news.singles), std::ranges::empty))
      continue;
    if (node == launch_.host().self.node) {
      TARN_CHECK(launch_.resumption().note_finished(news));
    } else {
      parcels.push_back({node, exchange::Parcel::Kind::kFinished, wire::encode_flat(news)});
    }
    news.pieces.clear();
    for (auto& [high, lows] : news.singles) lows = std::vector<std::uint32_t>();
  }
  launch_.exchange().post(std::move(parcels));
}

}  // namespace tarn::worker
