import { type ReactNode, useEffect, useRef } from "react";

/** A drop-down that closes on a click outside it. */
export function Menu({
  label,
  isHighlighted,
  children,
}: {
  label: string;
  isHighlighted: boolean;
  children: ReactNode;
}) {
  const details = useRef<HTMLDetailsElement>(null);
  useEffect(() => {
    const closeUnlessInside = (event: MouseEvent) => {
      if (details.current && !event.composedPath().includes(details.current))
        details.current.open = false;
    };
    addEventListener("click", closeUnlessInside);
    return () => removeEventListener("click", closeUnlessInside);
  }, []);
  return (
    <details className="menu" ref={details}>
      <summary className={isHighlighted ? "primary" : undefined}>{label}</summary>
      <div className="stack">{children}</div>
    </details>
  );
}
