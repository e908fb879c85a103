#pragma once

#include <algorithm>
#include <map>
#include <string>

namespace rwal {

/// Spreads the logs of a client over its network threads. Logs with the same primary share a thread, so
/// further threads divide the sockets among them instead of each sending to every node.
class ThreadSelector {
 public:
  explicit ThreadSelector(size_t thread_count) : thread_count_(thread_count) {}

  /// For the next log, whose preferred primary is `node`, in a cluster of `node_count` nodes.
  size_t select_thread_index(const std::string& node, size_t node_count) {
    NodeLogs& logs = nodes_.try_emplace(node, NodeLogs{nodes_.size()}).first->second;
    node_count = std::max(node_count, nodes_.size());
    const size_t threads_per_node = (thread_count_ + node_count - 1) / node_count;
    return (logs.node_index + logs.log_count++ % threads_per_node * node_count) % thread_count_;
  }

 private:
  struct NodeLogs {
    size_t node_index = 0;
    size_t log_count = 0;
  };

  const size_t thread_count_;
  std::map<std::string, NodeLogs> nodes_;
};

}  // namespace rwal
