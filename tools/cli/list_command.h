#pragma once

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/log_id_output.h"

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

/// For a list whose rows have lsns.
class PositionListCommand : public ListCommand {
 public:
  void declare_options(OptionList& options) override {
    ListCommand::declare_options(options);
    log_id_output_.declare_options(options);
  }

 protected:
  LogIdOutput log_id_output_;
};

}  // namespace rwal
