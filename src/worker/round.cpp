#include "worker/round.hpp"

#include <cmath>
#include <numeric>

namespace tarn::worker {
namespace {

using Stop = RunVisits::Stop;
using Visitor = RunVisits::Visitor;

constexpr std::uint32_t kMostInMessage = 1 << 16;
constexpr Index kAhead = 24;

struct Message {
  NodeId node{};
  std::vector<Stop> stops;
  std::uint32_t count = 0;
  std::uint32_t first = 0;  // Among all the round's visitors.
};

// Some of a block's visitors, and where they go.
struct Part {
  std::uint32_t message = 0;
  std::uint32_t next = 0;
  std::uint32_t left = 0;
};

// Cuts each block's visitors into parts, and fills messages with those.
struct Dealer {
  void deal(Stop stop, std::span<const placement::Share> shares) {
    first_part.push_back(parts.size());
    double total = 0;
    for (const placement::Share& share : shares) total += share.count;
    for (const placement::Share& share : shares) {
      const auto count = static_cast<std::uint32_t>(
          &share == &shares.back() ? stop.count : std::round(stop.count * share.count / total));
      add(share.node, {stop.block, count});
      stop.count -= count;
      total -= share.count;
    }
  }

  void add(NodeId node, Stop stop) {
    while (stop.count > 0) {
      const auto [entry, is_new] = filling.try_emplace(node);
      if (is_new || messages[entry->second].count == kMostInMessage) {
        entry->second = messages.size();
        messages.push_back({node});
      }
      Message& message = messages[entry->second];
      const std::uint32_t count = std::min(stop.count, kMostInMessage - message.count);
      parts.push_back({entry->second, message.count, count});
      message.stops.push_back({stop.block, count});
      message.count += count;
      stop.count -= count;
    }
  }

  void lay_out() {
    std::uint32_t next = 0;
    for (Message& message : messages) message.first = std::exchange(next, next + message.count);
    for (Part& part : parts) part.next += messages[part.message].first;
  }

  std::uint32_t next_place(std::uint32_t stop) {
    Part& part = parts[first_part[stop]];
    if (--part.left == 0) ++first_part[stop];
    return part.next++;
  }

  std::vector<Message> messages;
  absl::flat_hash_map<NodeId, std::uint32_t> filling;
  std::vector<Part> parts;
  std::vector<std::uint32_t> first_part;  // By stop: the first that is not yet full.
};

// Where the iterations of one block of the loop write one array.
struct Destination {
  std::byte* values = nullptr;
  detail::Mark* marks = nullptr;
  const detail::Lattice* padded = nullptr;  // Null if a position is an offset.
};

template <std::size_t kSize>
void scatter(const RunVisits& sent, const RunVisits::Column& column, const layout::Layout& layout,
             std::span<const Destination> destinations) {
  const Index count = sent.count();
  for (Index k = 0; k < count; ++k) {
    if (k + kAhead < count) {
      const Visitor later = sent.visitor(k + kAhead);
      __builtin_prefetch(destinations[later.source()].values + later.position() * kSize, 1);
      __builtin_prefetch(destinations[later.source()].marks + later.position(), 1);
    }
    if (!column.marks.empty() && column.marks.data()[k] == std::byte{0}) continue;
    const Visitor visitor = sent.visitor(k);
    const Destination& to = destinations[visitor.source()];
    const Index offset = to.padded == nullptr
                             ? visitor.position()
                             : layout.place_of(to.padded->at(visitor.position())).offset;
    std::memcpy(to.values + offset * kSize, column.values.data() + k * kSize, kSize);
    to.marks[offset] = detail::Mark::kWritten;
  }
}

}  // namespace

Round::Round(Launch& launch, Index most)
    : launch_(launch),
      most_(most),
      memory_(std::in_place, (most + kPieceIterations) * sizeof(Gathered)),
      gathered_(reinterpret_cast<Gathered*>(memory_->data())) {}

void Round::take(OpenPiece& piece) {
  const std::uint64_t number = piece.piece.ref().block_or_chunk;
  const auto begin =
      static_cast<std::uint32_t>(piece.piece.block ? piece.piece.iterations.begin : 0);
  if (sources_.empty() || sources_.back().number != number) {
    sources_.push_back({number, begin, static_cast<std::uint32_t>(piece.piece.iterations.count)});
    const workspace::Home* home =
        piece.piece.block ? launch_.workspace().home_of(launch_.pieces()->layout().group_of(number))
                          : nullptr;
    is_at_home_ &= home != nullptr && home->node == launch_.host().self.node;
  }
  Source& source = sources_.back();
  source.pieces.resize((begin - source.begin) / source.piece_size + 1);
  source.pieces.back() = &piece;
  first_ = Visitor::of(sources_.size() - 1, begin).iteration;
  pieces_.push_back(&piece);
  ++piece.holders;
}

std::vector<std::pair<NodeId, RunVisits>> Round::deal(
    RunVisits form, absl::FunctionRef<std::span<const placement::Share>(BlockNumber)> shares) {
  Dealer dealer;
  for (const Stop& stop : stops_) dealer.deal(stop, shares(stop.block));
  dealer.lay_out();
  const workspace::BlockMemory sorted((count_ + 1) * sizeof(Visitor));
  auto* visitors = reinterpret_cast<Visitor*>(sorted.data());
  for (const Gathered& gathered : std::span(gathered_, count_)) {
    Visitor* place = visitors + dealer.next_place(gathered.stop);
    __builtin_prefetch(place + 8, 1);
    *place = gathered.visitor;
  }
  memory_.reset();

  form.returns_elements = is_at_home_;
  for (const Source& source : sources_) form.sources.push_back(source.number);
  std::vector<std::pair<NodeId, RunVisits>> all;
  for (Message& message : dealer.messages) {
    form.stops = Buffer::adopt(std::move(message.stops));
    form.visitors =
        sorted.freeze().slice(message.first * sizeof(Visitor), message.count * sizeof(Visitor));
    all.emplace_back(message.node, form);
  }
  return all;
}

Status Round::unpack(const RunVisits& sent, const RunVisits::Reply& reply) {
  const std::size_t size = launch_.kernel().value_size;

  for (Index k = 0; size > 0 && k < sent.count(); ++k) {
    const Visitor visitor = sent.visitor(k);
    const Source& source = sources_[visitor.source()];
    const auto position = static_cast<std::uint32_t>(visitor.position()) - source.begin;
    OpenPiece& piece = *source.pieces[position / source.piece_size];
    std::byte* to =
        reinterpret_cast<std::byte*>(piece.results.data()) + position % source.piece_size * size;
    const std::byte* from = reply.results.data() + k * size;
    // With a constant size it is one instruction, and many can wait for memory at once.
    size == sizeof(Bits) ? std::memcpy(to, from, sizeof(Bits)) : std::memcpy(to, from, size);
  }
  for (const RunVisits::Column& column : reply.columns)
    if (Status status = unpack(sent, column); !status.ok()) return status;
  return {};
}

Status Round::unpack(const RunVisits& sent, const RunVisits::Column& column) {
  const layout::Layout& layout = launch_.pieces()->layout();
  const View* view = launch_.view(column.slot);
  const auto count = static_cast<std::size_t>(sent.count());

  // A block that nothing was assigned to must not count as written.
  std::vector<Destination> destinations(sources_.size());
  std::vector<char> written(sources_.size());
  for (std::size_t k = 0; k < count; ++k)
    if (column.marks.empty() || column.marks.data()[k] != std::byte{0})
      written[sent.visitor(static_cast<Index>(k)).source()] = 1;
  for (std::size_t k = 0; k < sources_.size(); ++k) {
    if (written[k] == 0) continue;
    const OpenPiece& piece = *sources_[k].pieces.front();
    if (Status status = piece.targets->open(launch_, *view->array); !status.ok()) return status;
    const workspace::DenseWrites& dense = *piece.targets->dense[column.slot];
    const detail::Lattice& lattice = piece.piece.iterations.lattice;
    const Point4& block = layout.spec().block;
    const bool is_padded = !std::equal(block.end() - layout.spec().rank + 1, block.end(),
                                       lattice.count.end() - layout.spec().rank + 1);
    destinations[k] = {dense.values(), dense.marks(), is_padded ? &lattice : nullptr};
  }
  with_element_type(view->array->spec.type,
                    [&](auto value) { scatter<sizeof value>(sent, column, layout, destinations); });
  return {};
}

}  // namespace tarn::worker
