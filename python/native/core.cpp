#include "base/error.hpp"
#include "native/declaration.hpp"
#include "tagwarden/codec.hpp"

namespace tw::python {
namespace {

template <class... More>
void raise(const char* type, const std::exception& error, More... more) {
  const py::object kind = py::module_::import("tagwarden.errors").attr(type);
  PyErr_SetObject(kind.ptr(), kind(text_of(error.what()), more...).ptr());
}

void translate(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const MessageRefused& error) {
    raise("MessageRefused", error, error.number);
  } catch (const Unavailable& error) {
    raise("Unavailable", error);
  } catch (const ReplayIncomplete& error) {
    raise("ReplayIncomplete", error);
  } catch (const PoolFull& error) {
    raise("PoolFull", error);
  } catch (const ClientError& error) {
    raise("ClientError", error);
  } catch (const Error& error) {
    raise("ClientError", error);
  } catch (const ReactionError& error) {
    raise("ReactionError", error);
  } catch (const DeclarationError& error) {
    raise("DeclarationError", error);
  } catch (const DecodeError& error) {
    raise("DecodeError", error);
  }
}

/// Python itself refuses this for a type that is written in C.
void set_on_type(const py::type& of, const py::str& name, const py::object& value) {
  auto* const type = reinterpret_cast<PyTypeObject*>(of.ptr());
  py::handle{type->tp_dict}[name] = value;
  PyType_Modified(type);
}

void bind_codec(py::module_& core) {
  using Kind = Schema::Kind;
  py::enum_<Kind>(core, "Kind")
      .value("boolean", Kind::boolean)
      .value("i8", Kind::i8)
      .value("i16", Kind::i16)
      .value("i32", Kind::i32)
      .value("i64", Kind::i64)
      .value("u8", Kind::u8)
      .value("u16", Kind::u16)
      .value("u32", Kind::u32)
      .value("u64", Kind::u64)
      .value("f32", Kind::f32)
      .value("f64", Kind::f64)
      .value("duration", Kind::duration)
      .value("string", Kind::string)
      .value("list", Kind::list)
      .value("optional", Kind::optional)
      .value("array", Kind::array)
      .value("record", Kind::record);
  py::enum_<Form>(core, "Form")
      .value("plain", Form::plain)
      .value("bytes", Form::bytes)
      .value("view", Form::view)
      .value("tuple", Form::tuple)
      .value("mapping", Form::mapping)
      .value("member", Form::member)
      .value("dataclass", Form::dataclass)
      .value("frozen", Form::frozen);

  const auto writing = [](auto method, const auto&... more) {
    return [=](const Codec& codec, py::handle value) {
      Bytes out;
      (codec.*method)(out, value, more...);
      return bytes_of(out);
    };
  };
  const auto reading = [](auto method, const auto&... more) {
    return
        [=](const Codec& codec, const py::bytes& bytes) { return (codec.*method)(view_of(bytes), more...); };
  };
  py::class_<Codec, SharedCodec>(core, "Codec")
      .def(py::init<std::string, py::handle>())
      .def("encode", writing(&Codec::encode))
      .def("decode", reading(&Codec::decode, Strays::kept))
      .def("save", writing(&Codec::save, Constants{}))
      .def("restore", reading(&Codec::restore, Constants{}));
}

}  // namespace
}  // namespace tw::python

PYBIND11_MODULE(_core, core) {
  using namespace tw::python;
  py::object tag = py::module_::import("tagwarden.time").attr("Tag");
  py::detail::type_caster<tw::Tag>::python_type = reinterpret_cast<PyTypeObject*>(tag.release().ptr());
  py::register_local_exception_translator(translate);
  core.attr("version") = TAGWARDEN_VERSION;
  core.def("set_on_type", set_on_type);
  bind_codec(core);
  bind_client(core);
  bind_publisher(core);
  bind_roamer(core);
  bind_spool(core);
  bind_subscription(core);
  bind_watchdog(core);
  bind_declaration(core);
  bind_turn(core);
  bind_sink(core);
}
