#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/standard_streams.h"

namespace rwal {
namespace {

void add_parser_option(CLI::App& parser, const Option& option) {
  const auto assign = [option](const std::string& text) {
    if (const auto result = option.assign(text); !result) throw CLI::ValidationError(result.error().message);
  };
  if (option.value_name.empty()) {
    parser.add_flag(option.name, option.description)->disable_flag_override()->each(assign);
    return;
  }
  parser.add_option(option.name, option.description)
      ->type_name(option.value_name)
      ->default_str(option.is_required ? "" : option.default_text)
      ->required(option.is_required)
      ->allow_extra_args(option.is_repeatable && !option.name.starts_with('-'))
      ->multi_option_policy(option.is_repeatable ? CLI::MultiOptionPolicy::TakeAll
                                                 : CLI::MultiOptionPolicy::Throw)
      ->each(assign);
}

void add_parser_example(CLI::App& parser, std::string_view command_name, std::string_view arguments) {
  const std::string footer = parser.get_footer();
  parser.footer(fmt::format("{}\n  " RWAL_PROGRAM " {} {}", footer.empty() ? "Examples:" : footer,
                            command_name, arguments));
}

ExitStatus run_command(Command& command) {
  const Result<ExitStatus> status = command.run();
  if (auto flushed = write_output(""); !flushed) {
    if (status == ExitStatus::kSuccess) flushed.error().message += "; any requested change was applied";
    return report_failure(flushed.error());
  }
  if (status) return *status;
  report_failure(status.error());
  return status.error().code == ErrorCode::kInvalidArgument ? ExitStatus::kUsage : ExitStatus::kFailure;
}

ExitStatus run_program(int argument_count, char** arguments) {
  CLI::App program(RWAL_PROGRAM ": " RWAL_PROGRAM_DESCRIPTION, RWAL_PROGRAM);
  program.set_version_flag("--version", RWAL_PROGRAM " " RWAL_VERSION);
  program.get_formatter()->column_width(36);
  program.require_subcommand(0, 1);

  std::map<const CLI::App*, std::unique_ptr<Command>> commands;
  for (const auto& [name, registration] : get_command_registry()) {
    const size_t separator = name.find(' ');
    CLI::App* group =
        separator == std::string::npos ? &program : program.get_subcommand(name.substr(0, separator));
    CLI::App* parser = group->add_subcommand(name.substr(separator + 1), registration.description);
    parser->footer("");  // A subcommand inherits the footer of its group.
    if (registration.factory == nullptr) continue;
    OptionList options;
    (commands[parser] = registration.factory())->declare_options(options);
    for (const Option& option : options.get_options()) add_parser_option(*parser, option);
    for (const std::string& example : options.get_examples()) {
      add_parser_example(*parser, name, example);
      if (group != &program) add_parser_example(*group, name, example);
    }
  }
  add_parser_example(program, get_command_registry().begin()->first, "--help");
  program.footer(program.get_footer() +
                 "\n\nExit status: 0 success, 1 the operation failed, 2 bad usage or configuration.");

  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kUsage;
  }
  for (const auto& [parser, command] : commands) {
    if (parser->parsed()) return run_command(*command);
  }
  fmt::print(stderr, "{}", program.help());
  return ExitStatus::kUsage;
}

}  // namespace
}  // namespace rwal

int main(int argc, char** argv) {
  rwal::install_standard_streams();
  try {
    return static_cast<int>(rwal::run_program(argc, argv));
  } catch (const std::exception& exception) {
    return static_cast<int>(rwal::report_failure({rwal::ErrorCode::kIoError, exception.what()}));
  }
}
