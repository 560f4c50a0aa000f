#include "worker/workspace/pager.hpp"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <limits>

#include "base/os/process.hpp"
#include "history/use.hpp"
#include "worker/workspace/uploads.hpp"

namespace tarn::workspace {
namespace {

using namespace std::chrono_literals;

// A thread that reads ahead may wait for room, so these many never do. They keep a disk busy.
constexpr unsigned kSpareThreads = 3;
constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max() / 2;
constexpr std::size_t kSlackPerThread = std::size_t{12} << 20;
constexpr std::size_t kMostIdleBytes = std::size_t{256} << 20;
// A thread holds a few blocks, while others are being read and decoded, or encoded and written.
constexpr std::size_t kBytesPerThread = std::size_t{16} << 20;
// With less, blocks would be read again soon after they had left.
constexpr std::size_t kAmpleBytesPerThread = std::size_t{64} << 20;
constexpr std::size_t kMostBytesUploadedAtOnce = std::size_t{32} << 20;
// A commit takes a node about this much for each block, sooner than its workers could give way.
constexpr std::size_t kBytesToCommit = 512;
constexpr std::size_t kFinishedLeftToSave = 4;
constexpr std::size_t kMostAskedAhead = 16;
constexpr Duration kUpkeepInterval = 20ms;
constexpr int kUpkeepsBeforeDozing = 10;
constexpr Duration kUpkeepIntervalWhileDozing = 5s;
constexpr Duration kShortageInterval = 2ms;
constexpr Duration kTrimInterval = 250ms;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

// A thread that was woken while the mutex is held would take the waker's core, only to wait again.
class Pager::Lock {
 public:
  explicit Lock(Pager& pager) : pager_(pager), lock_(pager.mutex_) {}
  Lock(const Lock&) = delete;
  ~Lock() {
    if (lock_) unlock();
  }

  void lock() { lock_.lock(); }
  void unlock() {
    const Wakes wakes = std::exchange(pager_.wakes_, {});
    lock_.unlock();
    make(wakes);
  }
  // It may return for no reason.
  void wait(std::condition_variable& change, std::optional<Time> until = std::nullopt) {
    make(std::exchange(pager_.wakes_, {}));
    until ? void(change.wait_until(lock_, *until)) : change.wait(lock_);
  }

 private:
  void make(Wakes wakes) const {
    for (; wakes.workers > 0; --wakes.workers) pager_.has_work_.notify_one();
    if (wakes.waiters) pager_.progressed_.notify_all();
  }

  Pager& pager_;
  std::unique_lock<std::mutex> lock_;
};

Pager::Pager(const Options& options)
    : cores_(std::max(options.cores, 1U)),
      spill_(options.folder, options.most_disk_bytes, options.on_disk_refusal) {
  limit_spare_buffers(kNoLimit);  // They may have whatever room the blocks leave.
  set_allowance(options.allowance_bytes);
}

Pager::~Pager() { threads_.clear(); }

Pager::Sharer::~Sharer() {
  --pager_.sharers_;
  pager_.give_back_unused();
}

void Pager::give_back_unused() {
  if (const Lock lock(*this); other_bytes_ <= allowance_ / 2) return;
  release_spare_buffers(0);
  malloc_trim(0);
}

Pager::Fresh Pager::allocate(std::size_t size) { return take(BlockMemory(size), std::nullopt); }

Pager::Fresh Pager::allocate(const codec::BlockShape& shape) {
  return take(BlockMemory(shape.bytes()), shape);
}

Pager::Fresh Pager::adopt(const Buffer& contents) {
  return take(BlockMemory::holding(contents), std::nullopt);
}

Pager::Fresh Pager::take(BlockMemory memory, const std::optional<codec::BlockShape>& shape) {
  const std::size_t size = memory.bytes().size();
  const Lock lock(*this);
  Frame& frame = others_.emplace_back(Frame{this, size, shape, std::move(memory)});
  frame.list = &others_;
  frame.position = std::prev(others_.end());
  blobs_.advance(size);
  stir();
  return {{share(frame, &Frame::keepers), size}, held(frame)};
}

Page Pager::stored(const codec::BlockShape& shape, std::shared_ptr<Upload> upload) {
  const Lock lock(*this);
  Frame& frame = others_.emplace_back(Frame{this, shape.bytes(), shape});
  frame.upload = std::move(upload);
  frame.is_uploaded = true;
  frame.list = &others_;
  frame.position = std::prev(others_.end());
  return {share(frame, &Frame::keepers), frame.size};
}

Status Pager::make_room(std::size_t bytes) {
  Lock lock(*this);
  return make_room(lock, bytes);
}

void Pager::set_allowance(std::size_t bytes) {
  const Lock lock(*this);
  allowance_ = bytes == 0 ? kNoLimit : bytes;
  work_out_room();
  stir();
}

unsigned Pager::affordable_threads() const {
  return std::clamp<std::size_t>(allowance_ / kBytesPerThread, 1, cores_);
}

std::size_t Pager::affordable_loops() const {
  constexpr std::size_t kFewest = 4;
  return std::max(allowance_ / kBytesPerThread / affordable_threads(), kFewest);
}

void Pager::watch_shortages(const std::shared_ptr<Task>& task) {
  const Lock lock(*this);
  std::erase_if(watching_, [](const auto& watcher) { return watcher.expired(); });
  watching_.push_back(task);
}

std::shared_ptr<Pager::Frame> Pager::share(Frame& frame, Count count) {
  ++(frame.*count);
  settle(frame);
  return {&frame, [count](Frame* shared) { shared->pager->release(*shared, count); }};
}

void Pager::release(Frame& frame, Count count) {
  const Lock lock(*this);
  --(frame.*count);
  settle(frame);
  stir();
}

BlockMemory Pager::held(Frame& frame) {
  return {{share(frame, &Frame::holders), frame.memory->data()}, frame.size};
}

Result<BlockMemory> Pager::hold(Lock& lock, Frame& frame, Need need) {
  const bool to_write = need == Need::kToWrite, may_use_disk = need != Need::kWithoutDisk;
  if (!frame.memory && (frame.blob || (may_use_disk && frame.has_copy())) && !frame.moving) {
    if (Status status = make_room(lock, frame.size); !status.ok()) return status;
  }
  while (frame.moving && (!frame.memory || to_write)) {
    const history::Waiting waiting(history::Use::kDisk);
    lock.wait(progressed_);
  }
  if (!frame.memory) {
    if (Status status = bring_back(lock, frame, may_use_disk); !status.ok()) return status;
  }
  if (!to_write) return held(frame);
  blobs_.drop(frame.blob);
  if (frame.spilled) spill_.erase(*std::exchange(frame.spilled, std::nullopt));
  if (std::exchange(frame.is_uploaded, false)) frame.upload = nullptr;
  return held(frame);
}

Status Pager::bring_back(Lock& lock, Frame& frame, bool may_use_disk) {
  Buffer blob = blobs_.read(frame.blob);
  if (paging_ && frame.shape) blobs_.note_miss(std::exchange(frame.left_at, 0), frame.size);
  if (blob.empty() && !(may_use_disk && frame.has_copy()))
    return fault(Code::kNotFound, "a block has left memory");
  frame.moving = true;
  const BlockMemory memory(frame.size);
  const std::shared_ptr<Upload> upload = frame.spilled ? nullptr : frame.upload;
  lock.unlock();
  Status status = read_in(frame, upload.get(), blob, memory);
  lock.lock();
  frame.moving = false;
  wakes_.waiters = true;
  if (!status.ok()) return settle(frame), status;
  frame.memory = memory;
  blobs_.advance(frame.size);
  if (upload) offer_blob(frame, blob, KeptBlobs::Origin::kRead);
  return {};
}

void Pager::offer_blob(Frame& frame, const Buffer& blob, KeptBlobs::Origin origin) {
  if (paging_ && frame.shape && frame.size > kPageBytes) blobs_.offer(frame.blob, blob, origin);
}

// False if the block should be spilled after all.
bool Pager::try_upload(Lock& lock, Frame& frame, SpillEncoder& encoder) {
  const std::shared_ptr<Upload> upload = frame.upload;
  const std::size_t window = std::min(allowance_ / 16, kMostBytesUploadedAtOnce);
  Buffer blob;
  lock.unlock();
  if (spill_.may_be_bypassed() && upload->uploader().wait_for_turn(window)) {
    blob = encoder.encode_to_save(*frame.shape, frame.memory->bytes());
    spill_.note_bypass(blob.size());
    upload->send(blob, window);
  }
  lock.lock();
  uploads_ahead_ = frame.is_uploaded = !blob.empty();
  if (frame.is_uploaded) offer_blob(frame, blob, KeptBlobs::Origin::kWritten);
  return frame.is_uploaded;
}

Result<SpillFile::Spilled> Pager::write_out(const Frame& frame, SpillEncoder& encoder) {
  const Bytes values = frame.memory->bytes();
  const Buffer encoded =
      frame.shape ? encoder.encode(*frame.shape, values, spill_.ns_per_byte()) : Buffer();
  return spill_.write(encoded.empty() ? values : encoded.bytes());
}

// It reads `blob` too, if that is empty and the copy is encoded.
Status Pager::read_in(const Frame& frame, Upload* upload, Buffer& blob, const BlockMemory& memory) {
  if (blob.empty()) {
    if (upload == nullptr && frame.spilled->size == frame.size)
      return spill_.read(*frame.spilled, memory.bytes());
    Result<Buffer> encoded = upload != nullptr ? upload->read() : read_spilled(*frame.spilled);
    if (!encoded.ok()) return encoded.status();
    blob = std::move(*encoded);
  }
  return codec::decode(*frame.shape, blob.bytes(), memory.bytes());
}

Result<Buffer> Pager::read_spilled(const SpillFile::Spilled& entry) {
  const auto bytes = MutableBuffer::for_transfer(entry.size);
  if (Status status = spill_.read(entry, bytes.bytes()); !status.ok()) return status;
  return bytes.freeze();
}

void Pager::settle(Frame& frame) {
  if ((!frame.is_kept() || frame.is_uploaded) && frame.spilled && !frame.moving)
    spill_.erase(*std::exchange(frame.spilled, std::nullopt));
  if (!frame.is_kept() && !frame.moving) {
    frame.upload = nullptr;
    frame.is_uploaded = false;
  }
  if (frame.list != &others_) idle_bytes_ -= frame.size;
  if (frame.list == &unwritten_) blobs_.unwritten_bytes -= frame.size;
  if (frame.keepers + frame.lenders + frame.watchers + frame.holders == 0 && !frame.moving) {
    blobs_.drop(frame.blob);
    frame.list->erase(frame.position);
    return;
  }
  Frames* list = &others_;
  if (frame.memory && frame.holders == 0 && !frame.moving) {
    const bool is_spare_copy = frame.keepers == 0 && !frame.shape;
    list = frame.has_copy() || !frame.is_kept() ? &droppable_
           : frame.upload || is_spare_copy      ? &finished_
                                                : &unwritten_;
    idle_bytes_ += frame.size;
  }
  if (list == &unwritten_) blobs_.unwritten_bytes += frame.size;
  if (list == frame.list) return;
  list->splice(list->end(), *std::exchange(frame.list, list), frame.position);
  frame.used_at = ++uses_;
}

void Pager::put_first(Frame& frame) {
  if (frame.list != &droppable_) return;
  droppable_.splice(droppable_.begin(), droppable_, frame.position);
  frame.used_at = 0;
}

Status Pager::make_room(Lock& lock, std::size_t bytes) {
  const auto fits = [&] { return block_bytes_in_use() + bytes <= room_; };
  if (fits()) return {};
  fault_ = {};
  wanted_bytes_ += bytes;
  const auto can_evict = [&] { return blobs_.bytes() > 0 || next_to_leave() != nullptr; };
  for (stir(); !fits() && (leaving_bytes_ > 0 || can_evict()); stir()) {
    const history::Waiting waiting(history::Use::kDisk);
    // Memory is also freed without the pager's help.
    lock.wait(progressed_, now() + kUpkeepInterval);
  }
  wanted_bytes_ -= bytes;
  stir();
  return fits() ? Status{} : fault_;
}

// Some room is kept free, so that writes go on behind the work and not in its way.
bool Pager::is_above_mark() const {
  const std::size_t slack = std::min(room_ / 8, (affordable_threads() + 1) * kSlackPerThread);
  return block_bytes_in_use() + wanted_bytes_ + slack > room_ + leaving_bytes_;
}

// Without a few, blocks that were read ahead would leave again before they were used.
std::size_t Pager::least_idle_bytes() const { return std::min(allowance_ / 12, kMostIdleBytes); }

// Whether those who hold blocks should be asked for some.
bool Pager::is_short() const {
  return is_above_mark() &&
         idle_bytes_ + blobs_.bytes() < std::max(room_ / 4, 2 * least_idle_bytes());
}

void Pager::stir() {
  const bool above_mark = is_above_mark();
  if (threads_.empty() &&
      (above_mark || block_bytes_in_use() + spare_buffer_bytes() > allowance_ / 4)) {
    readers_ = affordable_threads() + 1;
    for (unsigned k = 0; k < kSpareThreads + readers_; ++k)
      threads_.emplace_back([this, k](const std::stop_token& stop) { work(stop, k == 0); });
  }
  if (!above_mark) return has_upload_ahead() ? void(++wakes_.workers) : void();
  paging_ = true;
  // To wake a thread would cost more than this does.
  bool has_dropped = false;
  while (!is_short() && drop_one()) has_dropped = true;
  if (has_dropped && wanted_bytes_ > 0) wakes_.waiters = true;
  // While nearly all is held, most changes would wake a thread for nothing.
  if (is_above_mark() && (next_to_leave() != nullptr || blobs_.bytes() > 0 || has_upload_ahead() ||
                          now() >= last_shortage_ + kShortageInterval))
    ++wakes_.workers;
}

void Pager::set_held(bool is_held) {
  is_held_ = is_held;
  if (!is_held && is_dozing_) rouse();
}

void Pager::rouse() {
  const Lock lock(*this);
  has_work_.notify_all();
}

void Pager::work(const std::stop_token& stop, bool does_upkeep) {
  pthread_setname_np(pthread_self(), "tarn-pager");
  SpillEncoder encoder(affordable_threads());
  const std::stop_callback on_stop(stop, [this] { rouse(); });
  Lock lock(*this);
  int unused_for = 0;
  for (Time next_upkeep; !stop.stop_requested();) {
    if (does_upkeep && (is_dozing_ || now() >= next_upkeep)) {
      upkeep(lock);
      is_dozing_ = ++unused_for > kUpkeepsBeforeDozing;
      if (sharers_ > 0 && !is_held_) {
        is_dozing_ = false;
        unused_for = 0;
      }
      next_upkeep = now() + (is_dozing_ ? kUpkeepIntervalWhileDozing : kUpkeepInterval);
    }
    if (is_short()) note_shortage(lock);
    if (drop_one() || write_one(lock, encoder)) {
      wakes_.waiters = true;
      continue;
    }
    if (read_one_ahead(lock) || upload_one_ahead(lock, encoder)) continue;
    if (!stop.stop_requested())
      lock.wait(has_work_, does_upkeep ? std::optional(next_upkeep) : std::nullopt);
  }
}

// The list whose first frame should go, or null.
Pager::Frames* Pager::next_to_leave() {
  const std::size_t unwritten = blobs_.unwritten_bytes;
  const bool spares =
      unwritten <= blobs_.allotment() && idle_bytes_ - unwritten > least_idle_bytes();
  Frames* next = nullptr;
  for (Frames* list : {&droppable_, &finished_, &unwritten_}) {
    if (list->empty() || (list != &droppable_ && !fault_.ok())) continue;
    if (next == nullptr ||
        (list->front().used_at < next->front().used_at && !(list == &unwritten_ && spares)))
      next = list;
  }
  return has_idle_to_spare() ? next : nullptr;
}

// Frees what costs no write, unless something that does should go first.
bool Pager::drop_one() {
  if (!is_above_mark()) return false;
  const Frames* const next = next_to_leave();
  if (blobs_.has_too_many() || next == nullptr || next == &unwritten_) return blobs_.drop_one();
  if (next == &droppable_) leave_memory(droppable_.front());
  return next == &droppable_;
}

void Pager::leave_memory(Frame& frame) {
  paging_ = evicted_since_trim_ = true;
  if (frame.holders == 0 && (frame.has_copy() || !frame.is_kept())) {
    frame.memory.reset();
    frame.left_at = blobs_.now();
  }
  settle(frame);
}

bool Pager::write_one(Lock& lock, SpillEncoder& encoder) {
  Frames* const next = is_above_mark() ? next_to_leave() : nullptr;
  if (next == nullptr || next == &droppable_) return false;
  // Records are used in about the order in which they came, so the newest can wait longest.
  const bool are_records = next == &unwritten_ && !next->front().shape && !next->back().shape;
  Frame& frame = are_records ? next->back() : next->front();
  frame.moving = true;
  settle(frame);
  leaving_bytes_ += frame.size;
  const std::uint64_t given_up = times_given_up_;
  stir();
  const Status status = copy_out(lock, frame, encoder);
  leaving_bytes_ -= frame.size;
  if (!status.ok() && !give_up_expendable() && given_up == times_given_up_) fault_ = status;
  frame.moving = false;
  leave_memory(frame);
  return true;
}

// Beyond memory a finished block will be uploaded anyway, and its step's save is the sooner done.
// A few are left to that save, whose last blobs tell the replicas to wait for no more.
bool Pager::has_upload_ahead() const {
  return uploads_ahead_ && finished_.size() > kFinishedLeftToSave && finished_.back().upload;
}

bool Pager::upload_one_ahead(Lock& lock, SpillEncoder& encoder) {
  if (!has_upload_ahead()) return false;
  Frame& frame = finished_.back();
  frame.moving = true;
  settle(frame);
  uploads_ahead_ = false;  // One thread is enough, and it may have to wait.
  try_upload(lock, frame, encoder);
  frame.moving = false;
  const bool outlasts_settling = frame.keepers > 0;
  settle(frame);
  if (outlasts_settling) put_first(frame);  // The loop that wrote it reads the old version.
  wakes_.waiters = true;
  return true;
}

Status Pager::copy_out(Lock& lock, Frame& frame, SpillEncoder& encoder) {
  if (frame.upload && try_upload(lock, frame, encoder)) return {};
  lock.unlock();
  const Result<SpillFile::Spilled> entry = write_out(frame, encoder);
  lock.lock();
  if (entry.ok()) frame.spilled = *entry;
  return entry.status();
}

bool Pager::give_up_expendable() {
  std::vector<Frame*> expendable;
  for (Frames* list : {&droppable_, &finished_, &unwritten_, &others_})
    for (Frame& frame : *list)
      if (frame.keepers == 0 && frame.is_kept() && !frame.is_uploaded) expendable.push_back(&frame);
  for (Frame* frame : expendable) {
    frame->is_given_up = true;
    settle(*frame);
  }
  times_given_up_ += expendable.empty() ? 0 : 1;
  return !expendable.empty();
}

bool Pager::read_one_ahead(Lock& lock) {
  if (asked_ahead_.empty() || reading_ahead_ == readers_) return false;
  Frame& frame = *asked_ahead_.front();
  asked_ahead_.pop_front();
  ++reading_ahead_;
  {
    // Whoever needs it meets any fault.
    const Result<BlockMemory> held = hold(lock, frame, Need::kToRead);
    lock.unlock();
  }
  lock.lock();
  --reading_ahead_;
  --frame.watchers;
  settle(frame);
  return true;
}

void Pager::note_shortage(Lock& lock) {
  if (now() < last_shortage_ + kShortageInterval) return;
  last_shortage_ = now();
  ++shortages_;
  const std::vector<std::weak_ptr<Task>> watching = watching_;
  lock.unlock();
  for (const std::weak_ptr<Task>& watcher : watching)
    if (const std::shared_ptr<Task> task = watcher.lock()) (*task)();
  lock.lock();
}

// Queues, messages and the bodies' own heap are not counted one by one. Blocks give way to whatever
// else the process is seen to have.
void Pager::upkeep(Lock& lock) {
  const bool trims =
      evicted_since_trim_ && other_bytes_ > allowance_ / 4 && now() >= last_trim_ + kTrimInterval;
  if (trims) {
    evicted_since_trim_ = false;
    last_trim_ = now();
  }
  lock.unlock();
  if (trims) malloc_trim(0);
  spill_.shrink();
  const std::size_t resident = os::own_private_memory() + interpreters_bytes;
  const std::size_t other =
      resident - std::min(resident, block_bytes_in_use() + spare_buffer_bytes());
  lock.lock();
  other_bytes_ = std::max(other, other_bytes_ - other_bytes_ / 64);
  work_out_room();
  // Blocks that a scan has passed may still be held, while what is allotted memory has to go.
  const std::size_t spared = std::min(blobs_.unwritten_bytes, blobs_.allotment());
  if (paging_ && block_bytes_in_use() > room_ / 4 * 3 && spared > room_ / 8 &&
      idle_bytes_ - spared < 2 * least_idle_bytes())
    note_shortage(lock);
  const std::size_t room = room_;
  lock.unlock();
  release_spare_buffers(room - std::min(room, block_bytes_in_use()));
  lock.lock();
}

// Blocks always have a quarter of what interpreters leave, or a body that hoards would bring its
// loop to a standstill. Where they are very many, their frames count for up to two thirds of that.
void Pager::work_out_room() {
  const std::size_t allowance = allowance_;
  const std::size_t frames =
      droppable_.size() + finished_.size() + unwritten_.size() + others_.size();
  const std::size_t own = allowance - std::min(interpreters_bytes.load(), allowance / 4 * 3);
  const std::size_t least = own / 4 - std::min(frames * sizeof(Frame), own / 6);
  const std::size_t rest = other_bytes_ + allowance / 16 + frames * kBytesToCommit;
  room_ = allowance - std::min(rest, allowance - least);
  const std::size_t spare = room_ - std::min(room_, affordable_threads() * kAmpleBytesPerThread);
  blobs_.set_most_bytes(std::clamp(spare, room_ / 16, room_ / 4 * 3));
}

Page Page::loose() const {
  if (!frame_) return *this;
  const Pager::Lock lock(*frame_->pager);
  return {frame_->pager->share(*frame_, &Pager::Frame::watchers), size_};
}

Page Page::expendable() const {
  if (!frame_) return *this;
  const Pager::Lock lock(*frame_->pager);
  return {frame_->pager->share(*frame_, &Pager::Frame::lenders), size_};
}

Result<Buffer> Page::hold() const {
  if (!frame_) return zero_block(size_);
  Pager::Lock lock(*frame_->pager);
  const Result<BlockMemory> memory = frame_->pager->hold(lock, *frame_, Pager::Need::kToRead);
  lock.unlock();
  return memory.ok() ? Result<Buffer>(memory->freeze()) : memory.status();
}

Result<BlockMemory> Page::hold_to_write() const {
  Pager::Lock lock(*frame_->pager);
  return frame_->pager->hold(lock, *frame_, Pager::Need::kToWrite);
}

Result<Buffer> Page::encoded(const codec::BlockShape& shape, codec::Encoder& encoder) const {
  if (frame_) {
    Pager::Lock lock(*frame_->pager);
    if (frame_->blob) return frame_->pager->blobs_.read(frame_->blob);
    if (!frame_->memory && frame_->is_uploaded) {
      const std::shared_ptr<Upload> upload = frame_->upload;
      lock.unlock();
      return upload->read();
    }
    if (!frame_->memory && frame_->spilled && frame_->spilled->size < size_) {
      const SpillFile::Spilled entry = *frame_->spilled;
      lock.unlock();
      return frame_->pager->read_spilled(entry);
    }
  }
  Buffer blob;
  if (const Result<Buffer> values = hold(); values.ok()) {
    blob = encoder.encode(shape, values->bytes());
  } else {
    return values.status();
  }
  if (!frame_) return blob;
  const Pager::Lock lock(*frame_->pager);
  if (frame_->holders == 0) frame_->pager->offer_blob(*frame_, blob, KeptBlobs::Origin::kWritten);
  return blob;
}

Buffer Page::hold_without_disk() const {
  if (!frame_) return zero_block(size_);
  Pager::Lock lock(*frame_->pager);
  const Result<BlockMemory> memory = frame_->pager->hold(lock, *frame_, Pager::Need::kWithoutDisk);
  lock.unlock();
  return memory.ok() ? memory->freeze() : Buffer();
}

bool Page::has_blob() const {
  if (!frame_) return false;
  const Pager::Lock lock(*frame_->pager);
  return frame_->blob.has_value();
}

void Page::note_blob(const Buffer& blob) const {
  const Pager::Lock lock(*frame_->pager);
  if (frame_->pager->paging_) frame_->pager->blobs_.note_miss(0, size_);
  frame_->pager->offer_blob(*frame_, blob, KeptBlobs::Origin::kRead);
}

Buffer Page::hold_at_once() const {
  if (!frame_) return zero_block(size_);
  Pager::Lock lock(*frame_->pager);
  if (!frame_->memory) return {};
  const BlockMemory memory = frame_->pager->held(*frame_);
  lock.unlock();
  return memory.freeze();
}

std::optional<BlockMemory> Page::hold_alone() const {
  if (!frame_) return std::nullopt;
  const Pager::Lock lock(*frame_->pager);
  if (!frame_->memory || frame_->has_copy() || frame_->moving || frame_->holders > 0)
    return std::nullopt;
  frame_->pager->blobs_.drop(frame_->blob);
  return frame_->pager->held(*frame_);
}

void Page::ask_ahead() const {
  if (!frame_) return;
  Pager& pager = *frame_->pager;
  const Pager::Lock lock(pager);
  if (frame_->memory || !frame_->has_copy() || pager.asked_ahead_.size() >= kMostAskedAhead) return;
  ++frame_->watchers;
  pager.asked_ahead_.push_back(frame_.get());
  ++pager.wakes_.workers;
}

void Page::note_passed() const {
  if (!frame_) return;
  const Pager::Lock lock(*frame_->pager);
  frame_->pager->put_first(*frame_);
}

void Page::note_missed() const {
  if (!frame_) return;
  const Pager::Lock lock(*frame_->pager);
  KeptBlobs& blobs = frame_->pager->blobs_;
  if (!frame_->memory && blobs.has_displaced(frame_->left_at))
    blobs.note_miss(std::exchange(frame_->left_at, 0), size_);
}

void Page::plan_upload(std::shared_ptr<Upload> upload) const {
  if (!frame_) return;
  const Pager::Lock lock(*frame_->pager);
  if (!frame_->upload) frame_->upload = std::move(upload);
  frame_->pager->settle(*frame_);
}

std::shared_ptr<Upload> Page::claim_upload() const {
  if (!frame_) return nullptr;
  Pager::Lock lock(*frame_->pager);
  while (frame_->upload && frame_->moving) lock.wait(frame_->pager->progressed_);
  if (!frame_->is_uploaded) frame_->upload = nullptr;
  return frame_->upload;
}

std::shared_ptr<Upload> Page::sent_upload() const {
  if (!frame_) return nullptr;
  const Pager::Lock lock(*frame_->pager);
  return frame_->is_uploaded ? frame_->upload : nullptr;
}

void Page::note_uploaded(std::shared_ptr<Upload> upload) const {
  if (!frame_) return;
  const Pager::Lock lock(*frame_->pager);
  frame_->upload = std::move(upload);
  frame_->is_uploaded = true;
  frame_->pager->settle(*frame_);
}

}  // namespace tarn::workspace
