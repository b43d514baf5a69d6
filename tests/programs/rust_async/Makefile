CARGO = cargo
OUT   = target

.PHONY: rust_async
rust_async:
	$(CARGO) install --quiet --locked --force --no-track --path . --target-dir $(OUT)/cargo --root $(OUT)/cargo
	mv $(OUT)/cargo/bin/$@ $(OUT)/$@
