#include "worker/launch/courier.hpp"

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

using exchange::Parcel;

constexpr std::size_t kWindowShare = 16;  // Of the launch's share of memory.
constexpr std::size_t kLargestWindowBytes = std::size_t{16} << 20;

Status misfit(const char* what) {
  return fault(Code::kInvalid, "a worker was sent {} that its loop doesn't have", what);
}

}  // namespace

// What must be taken in off the loop's thread, as it may wait for the disk.
struct Courier::Intake {
  std::vector<workspace::BlockWrites> writes;
  bool needs_room = false;
};

void Courier::send(std::vector<Parcel> parcels) {
  if (is_closed_) return;
  const std::size_t window = std::min(launch_.share() / kWindowShare, kLargestWindowBytes);
  if (!router_) {
    router_.emplace(launch_.exchange().bundle_bytes(),
                    window / std::max<std::size_t>(launch_.message().nodes.size(), 1),
                    std::bind_front(&Courier::transmit, this));
  }
  for (const Parcel& parcel : parcels)
    if (parcel.kind == Parcel::Kind::kHanded) router_->widen(parcel.to, window / 2);
  router_->send(std::move(parcels));
}

// Writes are applied as they arrive, and so wake nobody.
void Courier::transmit(NodeId node, exchange::Bundle bundle, Task arrived) {
  Host& host = launch_.host();
  const std::size_t bytes = bundle.bytes();
  const bool wakes = std::ranges::any_of(
      bundle.parcels, [](const Parcel& parcel) { return parcel.kind != Parcel::Kind::kWrites; });
  launch_.call<SendBundle>(node, {launch_.ref(), host.loop.random(), std::move(bundle)},
                           [this, bytes, wakes, arrived = std::move(arrived)](Nothing, Duration) {
                             if (is_closed_) return;
                             arrived();
                             launch_.exchange().note_arrival(bytes, wakes);
                             launch_.loop_side().reporter.review();
                           });
}

void Courier::accept(const SendBundle& request, Done<> done) {
  if (is_closed_) return done(launch_.why_over().status);
  done = requests_.admit(request.id, std::move(done));
  if (!done) return;
  Intake intake;
  for (const Parcel& parcel : request.bundle.parcels)
    if (Status status = unpack(parcel, intake); !status.ok()) return launch_.give_up(status);
  finish(std::move(intake), [this, done = std::move(done)](const Result<Nothing>& result) {
    result.ok() ? done(Nothing{}) : launch_.give_up(result.status());
  });
}

void Courier::accept(Deliver delivery, Done<> done) {
  done = requests_.admit(delivery.id, std::move(done));
  if (!done) return;
  Intake intake;
  const Status status = admit(std::move(delivery.writes), intake);
  status.ok() ? finish(std::move(intake), std::move(done)) : done(status);
}

Status Courier::unpack(const Parcel& parcel, Intake& intake) {
  if (parcel.kind == Parcel::Kind::kWrites) {
    auto writes = wire::decode<std::vector<workspace::BlockWrites>>(parcel.bytes);
    return writes ? admit(std::move(*writes), intake) : misfit("writes");
  }
  if (launch_.pieces() == nullptr || launch_.sweeps() != nullptr) return misfit("iterations");
  if (parcel.kind == Parcel::Kind::kHanded) {
    const auto range = wire::decode<HandedRange>(parcel.bytes);
    return range && launch_.handing().take(*range) ? Status{} : misfit("a range");
  }
  if (parcel.kind == Parcel::Kind::kHandedAll) return launch_.handing().note_all_taken(), Status{};
  if (parcel.kind == Parcel::Kind::kFinished) {
    const auto news = wire::decode<FinishedIterations>(parcel.bytes);
    return news && launch_.resumption().note_finished(*news) ? Status{} : misfit("finished work");
  }
  if (parcel.kind == Parcel::Kind::kPieces) {
    const auto pieces = wire::decode<std::vector<PieceRef>>(parcel.bytes);
    if (!pieces || !launch_.pieces()->borrow(*pieces)) return misfit("iterations");
    launch_.add_work();
    return {};
  }
  std::optional<exchange::Batch> batch = exchange::Batch::parse(parcel.bytes);
  if (!batch || !batch->fits(launch_.exchange().block_count(batch->type))) return misfit("records");
  intake.needs_room |= launch_.exchange().file(*batch, false);
  return {};
}

Status Courier::admit(std::vector<workspace::BlockWrites> writes, Intake& intake) {
  for (workspace::BlockWrites& block : writes) {
    const workspace::OpenArray* array = launch_.workspace().array(block.slot);
    if (array == nullptr || !block.fit(*array)) return misfit("writes");
    if (intake.writes.empty() && launch_.writes().keeps_at_once({block.slot, block.block})) {
      if (Status status = launch_.writes().keep(std::move(block)); !status.ok()) return status;
    } else {
      intake.writes.push_back(std::move(block));
    }
  }
  return {};
}

// The reply waits too, which holds the sender back.
void Courier::finish(Intake intake, Done<> done) {
  if (intake.writes.empty() && !intake.needs_room) return done(Nothing{});
  const auto status = std::make_shared<Status>();
  const std::shared_ptr<Launch> launch = launch_.shared_from_this();
  launch_.host().loop.offload(
      [launch, status, intake = std::move(intake)]() mutable {
        if (intake.needs_room) *status = launch->exchange().make_room();
        for (std::size_t k = 0; k < intake.writes.size() && status->ok(); ++k)
          *status = launch->writes().keep(std::move(intake.writes[k]));
      },
      [launch, status, done = std::move(done)] { status->ok() ? done(Nothing{}) : done(*status); });
}

void Courier::follow(placement::Plan plan) {
  if (is_closed_ || launch_.pieces() == nullptr) return;
  plan.sweep = launch_.resumption().count_sweeps(plan.sweep);
  Exchange& exchange = launch_.exchange();
  exchange.follow_routes(plan);
  exchange.space_rounds(Duration(plan.left_ns));
  const bool is_released = plan.sweep > 0 && launch_.pieces()->begin_sweep();
  if (exchange.allow_sweeps(plan) || is_released) launch_.add_work();
  const NodeId self = launch_.host().self.node;
  for (const std::vector<placement::Transfer>* transfers : {&plan.routes, &plan.moves}) {
    for (const placement::Transfer& transfer : *transfers) {
      const auto [slot, block, calls] = transfer.block;
      const workspace::OpenArray* array = launch_.workspace().array(slot);
      if (array == nullptr || block >= array->layout.block_count())
        return launch_.give_up(misfit("a plan for blocks"));
      // Copies of blocks on disk would not stay in memory until they are needed.
      if (transfer.to == self && transfer.access == placement::Access::kOnCopy &&
          !launch_.is_on_disk(slot))
        launch_.blocks().obtain({slot, block}, exchange.source_of(transfer.block),
                                [](const auto&) {});
    }
  }
  for (const placement::Transfer& transfer : plan.moves)
    if (transfer.from == self) move(transfer);
  for (const placement::Transfer& loan : plan.loans)
    if (loan.from == self) lend(loan);
  launch_.shared_sweep().follow(launch_, plan);
  exchange.flush();
}

void Courier::move(const placement::Transfer& move) {
  Exchange& exchange = launch_.exchange();
  std::vector<Parcel> parcels;
  Outcome outcome;
  Moved& moved = outcome.traffic.arrays[launch_.workspace().array(move.block.slot)->spec.name];
  for (exchange::Slice& slice :
       exchange.queues().take_for(move.block, static_cast<std::size_t>(move.amount))) {
    const exchange::RecordType type = slice.key.type;
    std::vector<std::byte> records;
    for (const Buffer& run : slice.runs)
      records.insert(records.end(), run.data(), run.data() + run.size());
    const std::vector<std::uint32_t> blocks(slice.count, move.block.block);
    const Buffer whole =
        exchange::write_batch({type, exchange.head_for(type), blocks, records}, move.access);
    for (Buffer& batch : exchange::cut_batch(whole, exchange.bundle_bytes()))
      parcels.push_back({move.to, Parcel::Kind::kRecords, std::move(batch)});
    moved.iterations += slice.count;
    moved.iteration_bytes += whole.size();
  }
  exchange.post(std::move(parcels));
  launch_.report(std::move(outcome));
}

void Courier::lend(const placement::Transfer& loan) {
  // A loop that goes along with a sweep is handed over with it, which spares this worker the disk.
  if (launch_.blocks().are_too_many_to_lend() || launch_.pieces()->follows_sweep()) return;
  // The borrower would not know which of them are finished.
  if (launch_.resumption().is_held() || !launch_.resumption().finished().empty()) return;
  const std::vector<PieceRef> pieces = launch_.pieces()->lend(static_cast<Index>(loan.amount));
  if (pieces.empty()) return;
  Outcome outcome;
  for (const PieceRef& piece : pieces) outcome.traffic.iterations_lent += piece.count;
  launch_.report(std::move(outcome));
  launch_.exchange().post({{loan.to, Parcel::Kind::kPieces, wire::encode_flat(pieces)}});
}

void Courier::close() {
  is_closed_ = true;
  router_.reset();
  requests_.fail_all(launch_.why_over().status);
}

}  // namespace tarn::worker
