import js from "@eslint/js";
import typescript from "typescript-eslint";

const MARKUP = "Users' text must stay text. Build elements with dom.js.";

export default typescript.config(
  { ignores: ["**/dist", "**/target", "eslint.config.js"] },
  js.configs.recommended,
  typescript.configs.strictTypeChecked,
  {
    languageOptions: {
      parserOptions: {
        project: ["clients/typescript/tsconfig.json", "network/api/tsconfig.json", "tsconfig.json"],
        tsconfigRootDir: import.meta.dirname,
      },
    },
    rules: {
      // tsc knows each environment's globals.
      "no-undef": "off",
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
          property,
          message: MARKUP,
        })),
      ],
      "@typescript-eslint/no-confusing-void-expression": ["error", { ignoreArrowShorthand: true }],
      "@typescript-eslint/no-floating-promises": [
        "error",
        { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: "test" }] },
      ],
      "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
      "@typescript-eslint/switch-exhaustiveness-check": [
        "error",
        { considerDefaultExhaustiveForUnions: true },
      ],
    },
  },
  {
    // The client runs in browsers too.
    files: ["clients/typescript/src/*.ts"],
    ignores: ["clients/typescript/src/platform.ts"],
    rules: {
      "no-restricted-globals": ["error", "Buffer", "process", "setImmediate", "global"],
      "no-restricted-imports": ["error", { patterns: ["node:*"] }],
    },
  },
);
