#include "caller/library/task_notes.hpp"

#include <sys/socket.h>

#include <climits>

#include "node/refusals.hpp"
#include "tarn/error.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::library {

void TaskNotes::heed(const os::Descriptor& socket) {
  using enum node::Note::Kind;
  worker::Launch& launch = worker::ThreadScheduler::current().launch();
  if (std::exchange(log_, launch.read_log().files()) != log_) seen_.clear();
  struct {
    node::Note note;
    std::array<char, PATH_MAX> path;
  } packet;
  for (ssize_t size = 0; (size = ::recv(socket.get(), &packet, sizeof packet, MSG_DONTWAIT)) >=
                         static_cast<ssize_t>(sizeof packet.note);) {
    const node::Note& note = packet.note;
    std::string path(packet.path.data(), size - sizeof note);
    if (note.kind == kRefusedCall)
      throw Error(fmt::format("a task made {}. Leave it to your program",
                              node::describe_refused_call(note.call)));
    if (note.kind == kRefusedWrite)
      throw Error(
          fmt::format("a task tried to change \"{}\", which confinement refuses: a worker may "
                      "write only in its temporary folder",
                      path));
    if (note.kind == kEndOfGraph) {
      lasting_.clear();
      seen_.clear();
    } else if (seen_.emplace(path, note.kind, note.outlasts_bundle).second) {
      ambient::UsedFile file = note.kind == kSeen ? ambient::stamp_file(std::move(path))
                                                  : ambient::UsedFile{std::move(path)};
      file.by = note.kind == kSeen ? ambient::UsedBy::kTask : ambient::UsedBy::kTaskInVain;
      if (note.outlasts_bundle) lasting_.insert(file);
      log_->add({std::move(file)});
    }
  }
  if (std::exchange(workspace_, launch.message().workspace) != workspace_)
    log_->add({lasting_.begin(), lasting_.end()});
}

}  // namespace tarn::library
