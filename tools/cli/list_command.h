#pragma once

#include "cli/cluster_options.h"
#include "cli/command.h"

namespace rwal {

/// The options of a command that prints a list from a cluster, as a table or as JSON.
class ListCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    connection_.declare_options(options);
    options.add_flag("--json", prints_json_, "Print one JSON array");
  }

 protected:
  ConnectionOptions connection_;
  bool prints_json_ = false;
};

}  // namespace rwal
