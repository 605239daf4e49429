#include "native/layout.hpp"
#include "tagwarden/message.hpp"

namespace tw::python {
namespace {

using Kind = Schema::Kind;

template <Purpose For>
class Decoder {
  static constexpr bool exact = For == Purpose::state;

 public:
  Decoder(ByteView bytes, Strays strays, const Constants* constants = nullptr)
      : in_(bytes), strays_(strays), constants_(constants) {}

  py::object run(const Shape& shape) {
    const ByteView all = in_;
    if (!exact && shape.kind == Kind::record) {
      const auto is_optional = [](const Shape& field) { return field.kind == Kind::optional; };
      last_fields_ = {std::find_if_not(shape.children.rbegin(), shape.children.rend(), is_optional).base(),
                      shape.children.end()};
    }
    py::object value = read(shape);
    if (!exact && shape.kind == Kind::record && may_be_later_fields(in_)) return value;
    // Only a first reading can tell where the values end.
    const ByteView values = all.first(all.size() - in_.size());
    if (exact && skip(complements_mark)) tw::decode(in_, complements_);
    if (exact && skip(constants_mark)) tw::decode(in_, namings_);
    if (!namings_.empty() && constants_ != nullptr && constants_->prepare) constants_->prepare(namings_);
    if (exact && skip(aliases_mark)) aliases_ = std::exchange(in_, {});
    if (in_.empty() && (!aliases_.empty() || !namings_.empty() || !complements_.empty())) {
      in_ = values;
      value = {};
      seen_.clear();
      members_ = 0;
      value = read(shape);
      in_ = aliases_;
    }
    if (!in_.empty()) throw DecodeError("bytes are left over after the value");
    return value;
  }

  [[nodiscard]] bool took_a_constant() const { return took_a_constant_; }

 private:
  bool skip(std::string_view mark) {
    if (!std::ranges::equal(in_.first(std::min(in_.size(), mark.size())), view_of(mark))) return false;
    in_ = in_.subspan(mark.size());
    return true;
  }

  /// The message is of a version from before that field.
  [[nodiscard]] bool is_lacking(const Shape& field) const {
    return in_.empty() &&
           std::ranges::any_of(last_fields_, [&](const Shape& last) { return &last == &field; });
  }

  template <class T>
  T next() {
    T value{};
    tw::decode(in_, value);
    return value;
  }

  py::object read(const Shape& shape) {
    if (exact && (!aliases_.empty() || next_naming_ < namings_.size()) && is_frozen(shape))
      return read_frozen(shape);
    if (!exact || !is_mutable(shape)) return read_content(shape);
    if (const auto earlier = next<std::uint32_t>()) {
      if (earlier > seen_.size() || !seen_[earlier - 1]) throw DecodeError("a reference leads nowhere");
      return seen_[earlier - 1];
    }
    const std::size_t position = seen_.size();
    seen_.emplace_back();
    py::object value = read_content(shape);
    return seen_[position] = std::move(value);
  }

  py::object read_frozen(const Shape& shape) {
    const std::size_t number = frozen_.size();
    ByteView rest = aliases_;
    Alias alias;
    if (!rest.empty()) tw::decode(rest, alias);
    const bool is_alias = !aliases_.empty() && alias.later == number;
    if (is_alias) aliases_ = rest;
    const py::object constant = constant_at(number);
    frozen_.emplace_back();
    py::object value = read_content(shape);
    if (is_alias && (alias.earlier >= number || !frozen_[alias.earlier]))
      throw DecodeError("a reference leads nowhere");
    py::object& kept = is_alias ? frozen_[alias.earlier] : (frozen_[number] = std::move(value));
    if (constant && are_saved_alike(shape, constant, kept)) {
      kept = constant;
      took_a_constant_ = true;
    }
    return kept;
  }

  py::object constant_at(std::size_t number) {
    if (next_naming_ == namings_.size() || namings_[next_naming_].frozen != number) return {};
    const std::string& name = namings_[next_naming_++].name;
    return constants_ == nullptr ? py::object{} : constants_->find(name);
  }

  py::object read_content(const Shape& shape) {
    switch (shape.kind) {
      case Kind::boolean:
        return py::bool_(next<bool>());
      case Kind::duration:
        return read_number<std::int64_t>();
      case Kind::string: {
        const ByteView text = take(in_, next<std::uint32_t>());
        return owned(PyUnicode_DecodeUTF8(reinterpret_cast<const char*>(text.data()), std::ssize(text),
                                          unicode_errors(For)));
      }
      case Kind::optional:
        return !is_lacking(shape) && next<bool>() ? read(shape.children[0]) : py::none();
      case Kind::list:
        return read_items(shape, next<std::uint32_t>());
      case Kind::array:
        return read_items(shape, shape.count);
      case Kind::record:
        return read_record(shape);
      default:
        py::object number;
        module::with_number(shape.kind, [&]<class T>(T) { number = read_number<T>(); });
        return shape.form == Form::member ? with_its_bits(member_of(shape.type, number)) : number;
    }
  }

  py::object with_its_bits(py::object member) {
    const auto found = std::ranges::equal_range(complements_, members_++, {}, &Complement::member);
    if (found.empty()) return member;
    return py::module_::import("tagwarden._flags")
        .attr("complement")(member, py::int_{py::str{found.front().bits}});
  }

  [[nodiscard]] py::object member_of(const py::object& type, const py::object& number) const {
    try {
      py::object member = type(number);
      if (py::getattr(member, "_value_", py::none()).equal(number)) return member;
      return py::module_::import("tagwarden._shapes").attr("substitute")(type, number, member);
    } catch (const py::error_already_set& error) {
      if (strays_ == Strays::refused || !error.matches(PyExc_ValueError)) throw;
      return py::module_::import("tagwarden._flags").attr("stray_member")(type, number);
    }
  }

  template <class T>
  py::object read_number() {
    if constexpr (std::is_integral_v<T>) {
      return py::int_(next<T>());
    } else if constexpr (exact) {
      return next<bool>() ? read_number<std::int64_t>() : py::float_(next<double>());
    } else {
      return py::float_(static_cast<double>(next<T>()));
    }
  }

  py::object read_items(const Shape& shape, std::size_t count) {
    const Shape& child = shape.children[0];
    if (shape.form == Form::bytes) return bytes_of(take(in_, count));
    if (shape.form == Form::view) {
      const Item item = item_of(child);
      return py::memoryview{bytes_of(take(in_, count * item.size))}.attr("cast")(item.format);
    }
    // A state may have items that take no bytes. Its count is not a stranger's.
    if (!exact && shape.kind == Kind::list && count > in_.size())
      throw DecodeError("a list is longer than its bytes");
    if (shape.form == Form::mapping) return read_mapping(child, count);
    py::list items;
    for (std::size_t i = 0; i < count; ++i) items.append(read(child));
    return shape.form == Form::tuple ? owned(PyList_AsTuple(items.ptr())) : py::object{items};
  }

  py::object read_mapping(const Shape& entry, std::size_t count) {
    py::object mapping = py::dict{};
    std::optional<py::list> entries;  // All of them, once a key has come twice.
    for (std::size_t i = 0; i < count; ++i) {
      const py::object key = read(entry.children[0]);
      const py::object value = read(entry.children[1]);
      if (exact) {
        mapping[key] = value;
      } else if (!entries) {
        if (PyDict_SetDefault(mapping.ptr(), key.ptr(), value.ptr()) == nullptr)
          throw py::error_already_set();
        if (py::len(mapping) == i) entries = py::list{mapping.attr("items")()};
      }
      if (entries) entries->append(py::make_tuple(key, value));
    }
    if (!entries) return mapping;
    return py::module_::import("tagwarden._repeated_keys").attr("RepeatedKeys")(*entries);
  }

  /// No constructor runs, so nothing but the bytes decides what comes out.
  py::object read_record(const Shape& shape) {
    if (shape.form == Form::plain) {
      if (shape.children.empty()) return py::none();
      py::object entries = py::dict{};
      for (const Shape& field : shape.children) entries[field.field] = read(field);
      return entries;
    }
    auto* const type = reinterpret_cast<PyTypeObject*>(shape.type.ptr());
    if (shape.form == Form::tuple) {
      py::object record = owned(type->tp_alloc(type, shape.count));
      for (std::size_t i = 0; i < shape.count; ++i)
        PyTuple_SET_ITEM(record.ptr(), i, read(shape.children[i]).release().ptr());
      return record;
    }
    py::object record = owned(PyBaseObject_Type.tp_new(type, py::tuple{}.ptr(), nullptr));
    for (const Shape& field : shape.children) {
      if (PyObject_GenericSetAttr(record.ptr(), field.field.ptr(), read(field).ptr()) != 0)
        throw py::error_already_set();
    }
    return record;
  }

  ByteView in_;
  std::span<const Shape> last_fields_;  // A message's optional ones.
  Strays strays_;
  const Constants* constants_;
  std::vector<py::object> seen_;
  ByteView aliases_;  // Those that are still to come.
  std::vector<py::object> frozen_;
  std::vector<Complement> complements_;
  std::uint32_t members_ = 0;
  std::vector<Naming> namings_;
  std::size_t next_naming_ = 0;
  bool took_a_constant_ = false;
};

}  // namespace

py::object Codec::decode(ByteView bytes, Strays strays) const {
  return Decoder<Purpose::message>{bytes, strays}.run(root_);
}

py::object Codec::restore(ByteView bytes, const Constants& constants) const {
  Decoder<Purpose::state> decoder{bytes, Strays::kept, &constants};
  py::object state = decoder.run(root_);
  if (!decoder.took_a_constant() || matches(state, bytes)) return state;
  // A constant has a list that another field shares, and only a copy can keep that.
  return Decoder<Purpose::state>{bytes, Strays::kept}.run(root_);
}

}  // namespace tw::python
