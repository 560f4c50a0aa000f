#include "node/cancellations.hpp"

#include <fstream>

#include "net/config/toml_file.hpp"
#include "node/folder.hpp"

namespace tarn::node {
namespace {

constexpr std::size_t kMostCancellations = 1024;

}  // namespace

Cancellations::Cancellations(net::EventLoop& loop, const os::Path& folder)
    : loop_(loop), file_(folder / kCancellationsFile) {
  std::ifstream lines(file_);
  std::uint64_t program = 0;
  for (std::string who; std::getline(lines >> std::hex >> program >> std::ws, who);)
    latest_.emplace_back(ProgramId{program}, who);
}

Status Cancellations::check(ProgramId program) const {
  const auto found = std::ranges::find(latest_, program, &std::pair<ProgramId, std::string>::first);
  if (found == latest_.end()) return {};
  return fault(Code::kDenied, Reason::kCancelled,
               "the program was cancelled by {} with `tarn cancel`", found->second);
}

void Cancellations::add(ProgramId program, const std::string& by_user, Done<> done) {
  if (check(program).ok())
    latest_.emplace_back(program, by_user.empty() ? "the operator" : by_user);
  if (latest_.size() > kMostCancellations) latest_.pop_front();
  unsaved_.push_back(std::move(done));
  save();
}

void Cancellations::save() {
  if (unsaved_.empty() || std::exchange(is_saving_, true)) return;
  std::string lines;
  for (const auto& [program, who] : latest_)
    lines += fmt::format("{:016x} {}\n", number(program), who);
  const auto saved = std::make_shared<Status>();
  loop_.offload([file = file_, lines, saved] { *saved = config::replace_file(file, lines, 0600); },
                [this, saved, waiting = std::exchange(unsaved_, {})] {
                  is_saving_ = false;
                  for (const Done<>& done : waiting) saved->ok() ? done(Nothing{}) : done(*saved);
                  save();
                });
}

}  // namespace tarn::node
