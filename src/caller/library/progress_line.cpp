#include "caller/library/progress_line.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdlib>
#include <mutex>

namespace tarn::library {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDelay = 2s;
constexpr Duration kInterval = 500ms;
constexpr std::size_t kUsualColumns = 80;

// Jupyter names itself to the kernels that it starts, and shows their standard error in the cell.
bool is_in_notebook() {
  const char* parent = std::getenv("JPY_PARENT_PID");
  return parent != nullptr && parent == std::to_string(::getppid());
}

bool is_wanted() {
  const char* setting = std::getenv("TARN_PROGRESS");
  if (setting != nullptr && std::string_view(setting) == "0") return false;
  return ::isatty(STDERR_FILENO) != 0 || is_in_notebook();
}

// Not through stdio, whose lock one of the program's threads may hold.
void replace_line(std::string text) {
  winsize size{};
  ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  // A line that wrapped could not be erased.
  text.resize(std::min(text.size(), (size.ws_col == 0 ? kUsualColumns : size.ws_col) - 1));
  const std::string line = ::isatty(STDERR_FILENO) != 0
                               ? fmt::format("\r{}\033[K", text)
                               : fmt::format("\r{:{}}\r", text, kUsualColumns - 1);
  [[maybe_unused]] const auto written = ::write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace

class ProgressLine::Display : public std::enable_shared_from_this<Display> {
 public:
  Display(loops::Program& program, std::string label)
      : workers_(program.workers), loop_(program.connection->loop()), label_(std::move(label)) {}

  void update_after(Duration pause) {
    loop_.after(pause, [weak = weak_from_this()] {
      const auto self = weak.lock();
      if (self) self->workers_.ask_progress([self](auto fraction) { self->show(fraction); });
    });
  }

  void end() {
    const std::lock_guard lock(mutex_);
    ended_ = true;
    if (shown_) replace_line("");
  }

 private:
  void show(std::optional<double> fraction) {
    const std::lock_guard lock(mutex_);
    if (ended_) return;
    shown_ = true;
    replace_line(fmt::format(
        "tarn: {}{} s, {}", fraction ? fmt::format("{}%, ", static_cast<int>(*fraction * 100)) : "",
        (loop_.now() - began_) / 1s, label_));
    update_after(kInterval);
  }

  loops::Workers& workers_;
  Scheduler& loop_;
  std::string label_;
  Time began_ = loop_.now();
  std::mutex mutex_;
  bool shown_ = false;
  bool ended_ = false;
};

ProgressLine::ProgressLine(loops::Program& program, const std::string& loop) {
  static const bool kWanted = is_wanted();
  if (!kWanted) return;
  display_ = std::make_shared<Display>(program, loop);
  program.connection->loop().post([display = display_] { display->update_after(kDelay); });
}

ProgressLine::~ProgressLine() {
  if (display_) display_->end();
}

}  // namespace tarn::library
