#include "web/page.hpp"

#include <filesystem>

namespace tw::web {

std::optional<Response> page_file(const Request& request) {
  static const std::map<std::string_view, std::string_view> files{
#include "page_files.inc"
  };
  static const std::map<std::string, std::string> types{
      {".html", "text/html"}, {".css", "text/css"}, {".js", "text/javascript"}, {".svg", "image/svg+xml"}};

  const auto file = files.find(request.path == "/" ? "/index.html" : request.path);
  if (file == files.end()) return std::nullopt;
  return Response{.body = std::string{file->second},
                  .type = types.at(std::filesystem::path{file->first}.extension()) + "; charset=utf-8"};
}

}  // namespace tw::web
