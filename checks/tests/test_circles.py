from circles import Crate


def crate(tmp_path, low):
    files = {
        "lib.rs": "mod high;\nmod low;\n\npub use high::{Other, Thing};\n",
        "high/mod.rs": "mod inner;\n\npub use self::inner::Thing;\nuse crate::low::part::Part;\n",
        "high/inner.rs": "pub struct Thing;\n",
        "low.rs": "pub mod part;\n",
        "low/part.rs": low,
    }
    for name, code in files.items():
        path = tmp_path / "sample/src" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(code)
    return Crate(tmp_path / "sample/src/lib.rs")


def test_a_circle_is_found_through_a_re_export_or_a_path_in_the_code(tmp_path):
    for low in ["use crate::{Thing, lock};\n", "fn new() -> super::super::high::Thing {}\n"]:
        assert sorted(crate(tmp_path, low).circle()) == [
            "high takes Part from low::part",
            "low::part takes Thing from high::inner",
        ]


def test_comments_and_tests_make_no_circle(tmp_path):
    low = "/// See [`crate::Thing`].\npub struct Part;\n\n#[cfg(test)]\nmod tests {\n    use crate::Thing;\n}\n"
    assert crate(tmp_path, low).circle() == []
