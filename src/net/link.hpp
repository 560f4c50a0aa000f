// One lane's connection to one peer, carrying frames both ways.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/pipe.hpp"

namespace tarn::net {

// Who is at the other end.
struct Peer {
  Caller caller;
  std::uint32_t generation = 0;  // Of a client's key.
  Lane lane = Lane::kControl;
  std::string name;  // For faults.
  TARN_FIELDS(caller, generation, lane, name)
};

// Such as "the worker on node 3", when its host is not known.
std::string name_of(Address address);

// A node, or a worker of `user`.
Peer peer_at(Address address, const std::string& user, Lane lane);

// What a call fails with, if its connection to `peer` has failed with `cause`.
Status loss_of(const Peer& peer, const Status& cause);

class Link : public std::enable_shared_from_this<Link> {
 public:
  // Called only from the loop, never from within a member of the link.
  class Owner {
   public:
    virtual void on_frame(Link& link, Frame frame) = 0;
    virtual void on_closed(Link& link, const Status& cause) = 0;

   protected:
    ~Owner() = default;
  };

  Link(EventLoop& loop, Owner& owner, Peer peer);
  ~Link();

  const Peer& peer() const { return peer_; }

  // Until it is opened, frames wait. It keeps `attempt`, which is making its stream, until then.
  void await(std::shared_ptr<void> attempt) { attempt_ = std::move(attempt); }
  void open(std::unique_ptr<Stream> stream);

  // Whether new calls may use it.
  bool usable() const { return !closed_ && !retired_; }
  bool is_retired() const { return retired_; }
  bool was_opened() const { return was_opened_; }
  std::size_t queued_bytes() const { return pipe_->outbox.bytes(); }
  bool has_large_packets() const { return has_large_packets_; }
  // Null unless it is open. Only for asking about, as a mover may be using it.
  Stream* stream() const { return pipe_->stream.get(); }

  // All that is sent in one turn of the loop leaves together.
  void send(const Header& header, Payload payload);

  // Takes effect after the frames that have been read. False if it had stopped already.
  bool stop_reading() { return !std::exchange(reading_stopped_, true); }
  void resume_reading();

  // Counts the unanswered calls that this end has made.
  void call_began() { ++calls_; }
  void call_ended();
  bool has_calls() const { return calls_ > 0; }

  // Whether nothing was sent or awaited since this was last asked.
  bool was_idle() { return !std::exchange(used_, false) && calls_ == 0; }

  // Closes it once neither end has a call unanswered.
  void retire();
  void close(Status cause);
  // Delivers the frames that have already arrived, and then closes.
  void drain_and_close(Status cause);
  // If its stream fails, it stays open this long, so that its owner can close it with the reason.
  void linger(Duration time) { linger_ = time; }

 private:
  // Gives `then` the result of `work`, which a mover does if it is to move many `bytes`.
  template <class Work, class Then>
  void take_turn(std::size_t bytes, Work work, Then then);
  // Whether a mover has the pipe. If so, `again` runs when it has finished.
  bool must_wait(void (Link::*again)());

  void read();
  void take(Pipe::Received received);
  void deliver(Frame frame);
  void schedule_flush();
  void flush();
  void wrote(std::size_t wanted, const Result<std::size_t>& sent);
  void drain();
  void finish_closing();
  void fail(Status cause);
  void take_leave();

  EventLoop& loop_;
  Owner& owner_;
  Peer peer_;
  std::shared_ptr<void> attempt_;
  std::shared_ptr<Pipe> pipe_ = std::make_shared<Pipe>();
  bool mover_has_pipe_ = false;
  std::vector<void (Link::*)()> waiting_;
  std::size_t last_read_bytes_ = 0;
  Status closing_;  // Why it is to close once it is drained.
  std::size_t calls_ = 0;
  Duration linger_{};
  bool was_opened_ = false;
  bool has_large_packets_ = false;
  bool reading_stopped_ = false;
  bool read_put_off_ = false;
  bool flush_scheduled_ = false;
  bool used_ = true;
  bool retired_ = false;
  bool said_goodbye_ = false;
  bool heard_goodbye_ = false;
  bool closed_ = false;
};

}  // namespace tarn::net
